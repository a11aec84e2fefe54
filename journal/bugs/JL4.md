# JL4: a replica that was still replaying was made leader

**Found by** a model acting as a tester, with ten million regions.

**How it showed.** The leader died or stopped while a follower replayed its log. That follower was chosen, and writes waited up to 4.3 s beside a voter that was up to date.

**Cause.** Neither an election nor a handover asked what a replica had applied.

**Fix.** Each probe says whether its sender serves. A leader that has a snapshot to load or a backlog to apply hands over to a voter that serves, and every handover prefers such a voter.

| Option | Why not |
|---|---|
| A replaying voter waits 0.5 s before it campaigns, as in the tester's patch | It must win if its log is the longer, and then writes wait as before. When all restart, the wait is pure cost |
| Prefer a voter that makes an offer to lead | That takes 3 s from its start, and is half a second old |

**Cost.** Such an election is followed by a handover. `quarry member transfer` to a replaying member succeeds, and the lead then moves on. A voter of v0.8.0 is taken to serve.

**Tests.** `TestWritesDoNotWaitForAReplayBesideAVoterThatServes` failed for a death, a stop and a named successor without the fix. `TestAHandoverPassesOverAVoterThatReplays` counts the elections.
