# ZP1: a listing for an unknown store succeeded

**Found by** a model acting as a tester, as a lead that the test below confirmed.

**How it showed.** `scan --store` with a mistyped ID printed an empty table and exited with 0, as for a store that holds nothing.

**Cause.** The ID was only a filter, in `largest` and `hot` too.

**Fix.** All three fail for a store that the cluster has never had. A removed one is accepted, since regions can still name it.

**Cost.** They list the stores: `hot --store` always, and the others when they find nothing.

**Test.** `TestAListingForAnUnknownStoreFails`.
