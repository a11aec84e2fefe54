# ZS7: in a survey, a peer that had listed all its keys could not catch up past a split

**Found by** a model acting as tester.

**How it shows.** The left piece moved off the peer while it was down. The right piece has two of three peers up, and takes no write while the survey waits. It is [CM5](CM5.md) by another road.

**Cause.** The store deleted its old copy, and with it forgot that it had listed those keys.

**Fix.** Any copy that is replaced or deleted in a survey is saved as listed. The plan may still outrank that copy, so a piece that has come in its place, and has a leader, is spared.

**Cost.** If the plan does outrank the old copy, and the piece has no leader just then, the store deletes the piece too, and lags until it is replaced. That comes from reading, and has not been seen.

**Test.** `TestACopyThatIsDeletedInASurveyStaysListed` and `TestAPlanSparesAPieceThatCameAfterTheAnswer`, in examples/raftstore.
