# ZS7: in a survey, a peer that had listed all its keys could not catch up past a split

**Found by** a model acting as tester.

**How it shows.** The left piece moved off the peer while it was down. The right piece has two of three peers up, and takes no write while the survey waits. It is [CM5](CM5.md) by another road.

**Cause.** The store deleted its old copy, and with it forgot that it had listed those keys.

**Fix.** Any copy that is replaced or deleted in a survey is saved as listed. Only a voter is sent such keys ([WS1](WS1.md)).

**Cost.** None.

**Test.** `TestACopyThatIsDeletedInASurveyStaysListed`, in examples/raftstore.
