# TB3: the TypeScript router named another store as a key's leader

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Once the leader had been removed, the example printed the next store in the list.

**Cause.** It took the first store after `leader - 1`, and did not compare the IDs.

**Fix.** It compares them, and fails with the cause.

**Test.** `TestThirdPartyRouterNamesOnlyTheLeader`.
