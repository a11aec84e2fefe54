# JS1: sqlitecopy knew only the span of a subscription's prefixes

**Found by** a model acting as a tester, with real processes.

**How it showed.** A subscription was made again with a prefix more or fewer, between its first and last. The copy went on, and lacked those keys or kept them.

**Cause.** The example had not changed when subscriptions got several ranges.

**Fix.** The file keeps every range. The program also checks that the subscription which it resumes is the one that it compared.

**Left.** A file of v0.8.0 has no such record. It is refused if it has a row outside the prefixes, or [is older than the checkpoint](NU1-NU9.md). Nothing shows a prefix that was added just before the upgrade with an earlier `--after`.

**Test.** `TestACopyGoesOnOnlyWithTheSamePrefixes`.

**Beside it.** By the same tester's reading, the Python example could cut lines that another process had confirmed, if it paused between measuring its file and cutting it. It now locks the file for as long as it runs, so a second on the same file waits. That was not shown on processes.
