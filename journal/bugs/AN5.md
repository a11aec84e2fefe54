# AN5: a store could read another's plan

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** Store 7's certificate got store 8's grants from `GetPlan`.

**Cause.** Each handler had to check for itself, and this one did not.

**Fix.** The replica checks before any handler. It does so for every method that a store may call and a reader may not, if its request names a store. That is derived from the policy and the request's type, and a test lists the three methods of stores that it does not cover.

**Cost.** Those six requests are decoded twice. Heartbeats are not among them.

**Test.** `TestAStoreMakesNoCallInAnothersName`, `TestNoCallOfAStoreEscapesTheCheckOfItsName`.
