# HC1, HC2: limits of consumers over HTTP

**HC1.** A stream holds the batch that it is writing, for up to a minute, and `--memory` does not plan for that. With 60 consumers that read nothing and values of 8 MiB,
a feed server grew from 56 to 678 MiB, and it takes 128. Room that they share would bound it, but the first design showed that stalled streams then starve the rest.

**HC2.** A subscription may be named `/`, which Go's router takes for a final slash even when it is escaped. Its routes answer 404. So does a replica's port for any name, without pointing to a feed server's.

## Fixed

**HC1.** A change of over 256 KiB now needs room before it is put together, from a share of `--memory` that is 128 MiB by default. Streams wait for it in order of arrival.
What made the first design starve others was that a stalled stream kept its room. Now, while any stream waits, one that has been in a single write of 64 KiB for a second is ended, and its consumer reconnects.
A stream that waits for a feed server or a store is not, or on a busy machine they would all end each other in turn. It has a minute.
With 60 consumers that read nothing and three values of 8 MiB, the server ended at 402 MiB, garbage included, and a healthy consumer had all three in 5.2 s, where it had taken 0.8. With previous values, each of which takes four times the room, that was 259 MiB and 25 s. Each is one run.
A model acting as a tester saw 38.7 s beside 100 such consumers with previous values. That wait is the price of the bound, and is open as HC3. Letting a stream that has taken a long value before go first would shorten it.

**HC2.** The routes take the rest of the path, and cut the name from that. So a slash inside a name needs no escaping either. A replica's port says where to go.
