# PN8: `cordon` trusted what was reported before it began

**Found by** a model acting as a tester.

**How it showed.** Just after one peer's machine went silent, the cordon of a second said "can be stopped". The region then had no majority.

**Cause.** A peer counted as healthy until it was reported as lagging, or had missed two reports.

**Fix.** A peer counts only once its store has been heard twice since the wait began. One word may have been on its way already. A store that takes no orders need not report, so for it a new report of the region will do.

**Cost.** Each cordon waits for two reports of the other stores: half a second among a few, and at most 20 s among thousands.

**Tests.** `TestACordonWaitsForAPeerThatHasJustGoneSilent`.

## A peer that has lost only its leader

It still reaches the replicas, so it counted until that leader reported it. A cordon now counts nothing from its first 2 s, in which a leader must notice, and then needs a new report of each region.
That adds up to a heartbeat to each cordon: a test that reboots nine stores takes 112 s. Waiting only for the leader's store to speak would be quicker, but stores need not report a lagging peer before the next heartbeat.
A report that was over 2 s on its way can still mislead. `TestACordonWaitsForALeadersWordOnAPeerThatHasJustLostIt` shows the rule.

## A report that is late

A heartbeat that was made before the cordon, and waited in a backlog, passed for a new one. From version 9 a store's report on itself gives a log position from before which none of its Reporters has an unanswered report (`reportMark`). The command waits until each leader's has passed the moment at which it began to count, and only then for a new heartbeat.

| Option | Why not |
|---|---|
| Each leader checks the map, as the cordoned store does | 600 stores would look up 10,000 regions each, and it proves nothing if a store's list has no roles |
| Wait for three heartbeats | 30 s for each cordon, and it rests on how backlogs are coalesced |
| A store holds its own report back until the others are answered | A backlog would make it look silent |

It adds up to two reports of a store to each cordon: half a second among a few stores. A leader that gives no such position, as none of v0.8.0 does, is taken as before, since stores are upgraded by cordoning them.
`TestACordonTakesNoLateHeartbeatForANewOne` and `TestTheMarkPassesNoPositionFromWhichAReportIsUnanswered` show it.

What stays is a leader that says what is not so, or a forged report ([LF1](LF1.md)). Whatever else the command could ask for would come from the same holder of the same certificate. And a peer can always fail just after the last look.

A model acting as a tester then found that a store's position outlived its process, so a leader whose new one calls no `RunStore` held every cordon up. A new process now clears it: `TestAStoresNewProcessHasSaidNothingOfItsReports`.

It also showed that a store whose Reporter belongs to another Client than its `RunStore` claimed to have nothing on its way. Such a client now gives no position, so that store is taken as one of v0.8.0 is.

## A leader that gives no position

It now needs two heartbeats of each region, the second after every first has been seen. One backlog that clears in a burst can no longer mislead, nor a lateness of less than the heartbeats' period and 2 s.
That adds one such period to each cordon among stores of v0.8.0. `TestACordonNeedsTwoHeartbeatsOfALeaderThatMayHaveABacklog` shows it.

No number of heartbeats is a proof. This page first said that they carry no time, which a tester showed to be wrong: each has `seen`, the last position that its sender had been told, and an honest leader 12 s late gave one from before the cordon.

| Option | Why not |
|---|---|
| Refuse without `--trust-map` | Every cordon of the upgrade would need it, and so do without the store's own check of the map |
| Order the leader to do something that shows in a report | Such a report goes ahead of the heartbeats that wait |
| Have `RunStore` look at the Reporters of other clients | Only within one process, where the simulator has 600 |

## The position that a heartbeat had seen

From version 9 the replicas note the position of the third tick after a cordon, which is 2 to 3 s later. They count each store's messages of reports whose `seen` is before that. Whenever a leader's count rises, nothing that it has sent so far counts, and the command reads the counts again after its last scan.
So every heartbeat that it counts was sent in time, through whichever client or connection. A leader that gives no position still needs two, and the second was also made in time, since a Reporter's backlog keeps one heartbeat of a region. A store with a queue of its own must give `reports_after`.

| Option | Why not |
|---|---|
| List the `seen` of each store's last report | Built first. Of several links, a prompt one could have spoken last at every look, and a case showed that |
| Keep `seen` for each region | 8 bytes a region, and a write for each heartbeat |
| Have the command send its cordon again after 2 s, to mark the position | That could undo an uncordon |

**Cost.** Two comparisons for each message of reports. A cordon takes up to a second longer, and begins to count again if another begins. A store that never raises its `seen`, against the API's rule, now holds cordons up, and the command names it.

**Tests.** `TestACordonCountsNoHeartbeatThatHadSeenOnlyEarlierPositions` and `TestAReportIsLateUnlessItHadSeenTheThirdTickAfterACordon`.
