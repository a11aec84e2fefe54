# HC1, HC2: limits of consumers over HTTP

**HC1.** A stream holds the batch that it is writing, for up to a minute, and `--memory` does not plan for that. With 60 consumers that read nothing and values of 8 MiB,
a feed server grew from 56 to 678 MiB, and it takes 128. Room that they share would bound it, but the first design showed that stalled streams then starve the rest.

**HC2.** A subscription may be named `/`, which Go's router takes for a final slash even when it is escaped. Its routes answer 404. So does a replica's port for any name, without pointing to a feed server's.
