# TF5: a new node on replicas of v0.4.0 never takes a region back

**Open: its fix was undone.** The keys wait until the replicas are upgraded, which the changelog has done first.

**Found by** a model acting as a tester of the rules of ownership.

**How it showed.** The taker was removed before the parcel came, and the keys stayed unserved.

**Cause.** A giver waits for a record of the removal, and those replicas list no removed store.

**What failed.** The map takes only registered peers, so a taker that it shows, and that is then not listed, was taken as removed. But those replicas cannot say that a region is from a
backup. Waiting for the retention point to pass a restore only put that off: a later owner that stayed down for longer was outdated by the giver, and its writes lost (TP2). A stall is the lesser harm.

**Test.** `TestTF5_` in test/known.
