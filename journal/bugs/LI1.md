# LI1: a write showed before it was committed

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Subscribers kept for good, and readers got, a value that a killed node had never saved.

**Cause.** Pebble shows a batch before it is synced. A scan to attach keys read with no upper bound, and so did a read.

**Fix.** `storefeed` remembers the stamped writes that are open, and leaves them out of scans: a map entry for each write. `Get` reads from just before the key's open write, and `Read` waits for it.

**Test.** `TestAScanHasNothingOfAnOpenWrite`, and `TestNodeConforms/ownership` with the planted bugs `node-10-*`.

**Wrong turns.** Leaving out whatever is later than an open write's hold would lose changes: a write that is not stamped yet is held from before its key's last commit.
