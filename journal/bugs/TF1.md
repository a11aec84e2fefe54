# TF1: after a reset a node took back an old copy while a newer one was on its way

**Found by** a model acting as a tester of the rules of ownership.

**How it showed.** It served overwritten values, and confirmed a write that was gone once the newer copy arrived.

**Cause.** A store that named a copy in a roll call counted as having answered, and the giver read the map's gap as proof that nobody had the keys.

**Fix.** An answer gives each copy's epoch and term, the replicas keep each store's last answer, and `AllStores` shows it. Only the newest copy is taken back. It costs up to 256 KiB of state for a store with copies, and a copy that has gone can delay another by 30 s.

**Test.** `TestOnlyTheNewestCopyIsTakenBack`.

**What failed.** On paper: waiting until no store names any copy, or any copy of those keys. Two givers would then wait for each other for good.
