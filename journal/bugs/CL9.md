# CL9: `RunStore` outlived its client

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** After `Close` it tried again every second for good, and its calls of `Obey` stayed live. So did a `storenode`.

**Cause.** It took `ErrClosed` for an outage, and its wait did not watch the client's life.

**Fix.** Its context ends with the client, as a subscription's does. That costs nothing.

**Test.** `TestRunStoreEndsWithItsClient`.
