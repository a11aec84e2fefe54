# CM5: a raftstore cannot catch up past a split during a survey

**Found by** a model acting as tester.

**How it shows.** A peer that missed a split returns during a survey, while another is down. Neither piece takes a write.

**Cause.** While paused, examples/raftstore/snapshot.go refuses any other version, even of keys that the store has listed.

**Still open: no fix has been tried.**

**Case.** `TestCM5_SometimesAMajorityServesDuringASurvey`, in test/known/stores.
