# TU3: one slow way from a store to its relay stalled every server

**Partly fixed. Found by** a model acting as a tester of the fix for [TR2](TR2.md), which caused the part that is fixed.

**How it showed.** The relay's way to a store carried 50 KB a second, of 300 written. The other two servers had good ways, and yet all feeds fell behind without end.

**Cause.** Since that fix any byte showed that a store was not silent, so no other relay was tried.

**Fix.** Bytes excuse a late batch only from an allowance of 3 s, which late batches use up and the time of the others restores. With values of 64 KiB or 1 MiB the lag now peaks at 3.5 s, and TR2's cases still pass.

**Open, as in the last release.** Values of 4 KiB come in batches that are each in time, however far behind. A relay cannot tell that, since a batch does not say how far the store has come.
Trying a second relay on a guess would, where the store's own link is narrow, start [TU4](TU4.md).

**Tests.** `TestLongBatchesAreTakenForSilenceOnlyIfTheyTakeMostOfTheTime` in internal/feed/relay. What is open is `TestTU3_` in test/known/capture.
