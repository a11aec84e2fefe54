# TJ2: a wide merge gave back too little of a store's allowance

**Found by** a model acting as a tester of the fixes.

**How it showed.** A store that split a region in 2,000 with long keys and merged them in one report, again and again, was refused its splits with under 2,000 regions in the map.

**Cause.** A wide report does not visit what it evicts, so it was refunded only the first 15 keys.

**Fix.** The sweep adds up the rest, and they are paid when the sweep's debt ends, which is at one position on every replica. Snapshots of format 5 carry what is still to pay. The sweep now decodes each key.

**Test.** `TestAWideMergeIsRefundedInFullWhateverTheSweepsPace`.

**What failed.** On paper: walking the keys in the report, which makes its cost depend on its width; and refunding an average, which a store could earn with short keys and spend on long ones.
