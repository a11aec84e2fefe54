# CM5: a raftstore cannot catch up past a split during a survey

**Found by** a model acting as tester.

**How it shows.** A peer that missed a split returns during a survey, while another is down. Neither piece takes a write.

**Cause.** While paused, examples/raftstore/snapshot.go refuses any other version, even of keys that the store has listed.

**Fix.** A store in a survey takes a snapshot of any keys that it listed. When a snapshot makes it skip a split, it saves the other pieces' range as listed.

**Cost.** One more field in the folder's record.

**Test.** `TestAStoreInASurveyTakesOnlyKeysThatItListed`, in examples/raftstore.

**Still open:** a store that answers after the first piece's snapshot, and before another's, has not listed that piece, and gets it only when the survey ends.
Taking it anyway is unsafe: if the peers that listed it are then given up, the plan makes the keys anew beside a live copy. Listing keys that it lacks would hide their loss. A fix needs a way to amend an answer.

**Case.** `TestCM5_SometimesAMajorityServesDuringASurvey`, in test/known/stores, shows that part.
