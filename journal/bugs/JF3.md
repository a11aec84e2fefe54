# JF3, JD1: streams that waited for a dead store kept the room for long values

**Found by** two models acting as testers, apart, with real servers.

**How it showed.** Beside eight HTTP consumers with `--diff` of a dead store's keys, each value of 300 KiB from a live store took 58 s.

**Cause.** Each took over 16 MiB of the shared 128 for a long change, and kept it while it asked for the previous value. Only a timer of a minute took it back.

**Fix.** By [the rule](../delivery/waiting-holds-nothing.md), a long value takes memory only if that is free, and otherwise goes to a file. It then took 8 ms.

**Test.** `TestACrowdThatWaitsForAStoreHoldsUpNoSubscriberToOtherKeys`.

**Cost.** A feed server's disk may hold up to 32 MiB for each such stream.
