# TT2: a store over its allowance could not report its regions again

**Found by** a model that tested the fix for [KB17](KB17.md) on real processes. That fix caused it.

**How it showed.** Two stores held 0.52 GiB each, and one took over the other's regions. After `reset-range` of ten, their heartbeats were invalid, and the keys stayed a gap.

**Cause.** A takeover or an upgrade may leave a store with more than the allowance, but every report that added a span was held to the allowance. Nothing recorded that the store had had the span before.

**Fix.** From `Rules5` on each store has a claim: the most that it has held, moved along with each region whose leader changes in place. A report that skips no ID and keeps the store within its claim
passes both the holdings and the account. By itself a store raises its claim only as far as the allowance, or by replacing other stores' spans. The claim does not rise while there is a debt of sweeping,
since the holdings then count both a wide report and what it replaced.

**Cost.** Snapshots of format 5 list the claims, and a change of leader updates two. KB17's bound is weaker: the map cannot tell a merge from a wrong report, so a store that takes over regions
which are then merged away, or split by their next leader, keeps the room. That takes other stores' regions each time, and has no fixed limit. Skipped IDs and a claim can each reach 1 GiB.
A store over the allowance that has begun a gap which nobody fills is short of that gap's price.

**Test.** `TestAStoreOverItsAllowanceBringsBackWhatItLostAndNoMore`, `TestATakeoverLeavesRoomForWhatAStoreHadLost`, `TestAStoreGainsNoRoomFromRegionsThatItLedForAWhile`,
`TestAStoreGainsNoRoomByMergingAndSplitting`, `TestReplicasAgreeOnTheHoldings`.

**What failed, and wrong guesses.** These were rejected by argument:

| Option | Trouble |
|---|---|
| Exempt IDs that have been in the map, or keys that were reset | A sick store can make any number of such IDs, and fill such keys without end |
| Credit for each span removed, spent on each span added | Regions return out of order, so a store spends it on its neighbours' borders |
| The most that a store has ever held | Each time leaders come and go, a sick store gains their room |
| The most that the whole map has held | A sick store takes the room that others' merges free, and their splits then raise the mark |
