# TR2: long values on a narrow link stopped a store's feeds

**Found by** a model acting as a tester.

**How it showed.** Four feed servers followed a store whose link carried 5 MB a second, and which committed values of 8 MiB at 1.5 MB a second. The resolved timestamp did not move in 45 s,
and the link carried three times what was written, on 60 to 80 connections.

**Cause.** A relay said that a store was silent after half a second without a *whole* batch. Every server then asked every relay, each of which fetched the same value, and made the others slower.

**Fix.** A store is silent only after half a second without a byte.

**Cost.** That at first kept a relay whose own way to the store was slow ([TU3](TU3.md)). It now holds only while long batches take under half of the time, and 3 s more.
One real silence can still start the same collapse ([TU4](TU4.md)), as can a burst of long values that takes the link over 3 s (TU9): that recovers, after a lag of up to 18 s. `TestTU9_` in test/known/capture shows it.

**Tests.** `TestAStoreIsHeardWhileALongBatchArrives` in internal/feed/capture, and `TestLongBatchesAreTakenForSilenceOnlyIfTheyTakeMostOfTheTime` in internal/feed/relay.
