# NF1, NF2: open writes at a feed server's limits

**Found by** a model acting as a tester, on the programs of v0.8.0.

**How it showed.** NF1: with 512 MiB, a region moved during a transaction of 100 MiB of keys, and its feed never went on. NF2: 32 stores each opened 750 keys of 16 KiB, and the server took 601 to 652 MiB of 512.

**Cause.** Attaching kept two borders for each open write, which count as regions.

1. A held key stands further back than its neighbours, so it got a floor of its own. Floors were cleared only below the lowest hold of the whole zone, and that could be one which no memory was left to replace.
2. Where new holds did not fit, the keys between them were attached all the same.

**Fix.** A floor that the new source has passed is never set, and others are cleared by their own piece's holds. An answer whose holds do not fit cuts no piece. A hold of which the heir knows less than its giver had promised is raised to that, as a live one is.

| Build | NF2's peak, MiB |
|---|---|
| Before | 594 |
| With the first change | 516, 478 |
| With both | 446, 441. With 64 stores, 453, of which 235 were live |

**Tests.** `TestARegionMovesDuringALargeTransactionWithNoMemoryToSpare` and `TestOpenWritesThatDoNotFitKeepNoBorders`, in `internal/feed/frontier`.

**Cost.** None that showed.

**Left.** The bounds for holds, kept events, answers and relays still add up to more than the 256 MiB set aside for them. No run has filled them all at once.

[NF3](NF3-parts.md) has its own account.

Those peaks are of resident memory, which `--memory` bounds. Under `prlimit --data` of 512 or 576 MiB the server dies in NF2's case: that counts address space, of which it had 562 MiB while 420 were resident. No limit on resident memory was enforced. NF1's case passes under 512.
