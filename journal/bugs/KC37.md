# KC37: either cause was accepted for a lost store's regions

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Runs.** The earlier form passed once, on two cores beside load. By reading, it fails if the planner has given every region of the store an order, and the other cause is then the true one.

**Fix.** `TestFeedsGoOnOnceTheKeysOfALostStoreAreGivenUp` lists the orders, and accepts that cause only then. It passed once, on two cores beside four spinning processes.
