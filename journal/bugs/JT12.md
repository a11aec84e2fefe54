# JT12: 64 long prefixes could not consume over HTTP

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** 64 prefixes of 54 bytes, mostly not ASCII, were refused.

**Cause.** A feed server names its caller's prefixes in a header, where 10 KiB fit. The longest take 49 KiB.

**Fix.** If they do not fit, the feed server names the caller without them, and itself applies the replica's own rules to each listing and save.

**Test.** `TestTheLongestPrefixesWorkOverHTTPAndAreKeptTo`.

**Cost.** For such a caller, others' subscriptions are listed to the feed server, which drops them.

**Not chosen.** Raising the limit on metadata to 80 KiB for every caller. Checking the keys once before the resume, which a subscription that is made again would get past.
