# CM5: a raftstore cannot catch up past a split during a survey

**Found by** a model acting as tester.

**How it shows.** A peer that missed a split returns during a survey, while another is down. Neither piece takes a write.

**Cause.** While paused, examples/raftstore/snapshot.go refuses any other version, even of keys that the store has listed.

**Fix.** A store in a survey takes a snapshot of any keys that it listed. When a snapshot makes it skip a split, it saves the other pieces' range as listed.

**Cost.** One more field in the folder's record.

**Test.** `TestAStoreInASurveyTakesOnlyKeysThatItListed`, in examples/raftstore.

**A second road.** A store that answered after the first piece's snapshot, and before another's, had not listed that piece, and got it only when the survey ended.
Taking it anyway is unsafe: if the peers that listed it are then given up, the plan makes the keys anew beside a live copy. Listing all that the map gives the store would let a wrong report hide a loss.
So before it answers, the store asks the peers of each such region, and lists it as a copy without a leader if one of them has it, at the map's epoch or later, with this store as a voter.
That costs one scan of the map for each answer. If it can reach no such peer just then, it still waits for the survey's end.

**Test.** `TestAStoreTakesInASurveyWhatItListedAsOwed`, in examples/raftstore.
