# JX10, JP3: a backlog never passed a narrow link to S3

**Found by** two models acting as testers, on the programs of 53a99d6f.

**How it showed.** At 100 kB a second, each try at an object of 16 MiB was given up after two minutes.

**Cause.** A try had a limit however well it moved, and the next was as long.

**Fix.** Only silence ends a request. Objects begin at 1 MiB, grow while they take under 10 s, and halve after a failure. A long request that falls silent doubles the wait for later ones, since buffers may still be draining. Backups go in parts of 5 MiB, each tried again while connections break. A Kafka transaction is shortened at its second broken connection.

**Cost.** A backlog begins with four shorter files. A server that freezes during a long request can be waited for up to 320 s.

**Test.** The slow and breaking cells of the `ThroughEveryEvent` tests, and `TestThirdPartyS3TakesALongObjectOverAPoorLink`.

**What failed.** S3 takes no part under 5 MiB, so a backup cannot pass connections that all break sooner. Kafka's breaking cell first took 104 s, and now takes 3 s.
