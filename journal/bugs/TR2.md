# TR2: long values on a narrow link stopped a store's feeds

**Found by** a model acting as a tester.

**How it showed.** Four feed servers followed a store whose link carried 5 MB a second, and which committed values of 8 MiB at 1.5 MB a second. The resolved timestamp did not move in 45 s,
and the link carried three times what was written, on 60 to 80 connections.

**Cause.** A relay said that a store was silent after half a second without a *whole* batch. Every server then asked every relay, each of which fetched the same value, and made the others slower.

**Fix.** A store is silent only after half a second without a byte.

**Cost.** A relay whose own way to a store is slow, but not silent, is now kept during long batches, as it always was during short ones.

**Tests.** `TestAStoreIsHeardWhileALongBatchArrives` in internal/feed/capture, and `TestAStoreIsNotSilentWhileALongBatchArrives` in internal/feed/relay.
