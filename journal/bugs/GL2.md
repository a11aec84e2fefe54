# GL2: a store with long keys could not be cordoned

**Found by** a model acting as a tester, on the real programs.

**How it showed.** With 1,100 regions and keys of 9,000 bytes, `quarry store cordon` waited for the store to check the map until its time was up.

**Cause.** The store looked up 1,024 regions at once, and the answer was past 16 MiB.

**Fix.** It looks up 256, which fit whatever their keys. The planner, `hot`, `rebalance` and feed servers already asked for no more.

**Cost.** Four times as many calls for a check. Stores must be rebuilt with this SDK.

**Test.** `TestAStoreChecksTheMapHoweverLongItsKeys`.
