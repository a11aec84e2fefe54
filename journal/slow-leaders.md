# A slow leader hands over

## The problem

A leader gave way only if it had lost its majority, or its disk or its applying had stopped. One that was 15 ms away, lost 5% of its messages or was stopped
for half of each 100 ms went on leading, with heartbeats at 133, 631 and 70 ms where they had taken 10. `quarry status` said "Healthy", and asked for gateways.

## The design

Every voter probes every other each 30 ms, and keeps one figure for each half second, its **wait**: the mean round trip to the last voter that it would need
for a majority, plus how long a request would on average have waited for the process itself to run. That is what any commit would cost if it led, disks aside.
Probes carry the sender's mean of the last six waits.

**The rule:** a voter is slow if the *best* of its last six waits is over twice another's *mean*, and 5 ms more. A slow leader hands over to the quickest.

| Part | Why |
|---|---|
| The best against the mean | One stall, however long, spoils at most two of six. The burden of proof is on the change |
| Twice | A store beside the old leader pays the way to the new one and then its commit. Under twice, that can eat most of the gain |
| 5 ms | A heartbeat can wait out four such trips (15 ms each way gave 133), so less does not threaten its 20 ms |
| Followers probe each other | The leader's own links cannot say whether it is slow or all are |
| The process's own stalls count, on a real clock | Ticks stop with the process. Two voters that are stopped in step would look quick to each other |
| A voter is no successor if 5 ms of its wait are more than distance, which is its quickest round trip | Stalls and losses would grow with its traffic. With every server starved or losing packets, nobody is left |
| Nor if it is catching up, or lags in writing or applying | Its round trips say nothing of those, and the older rules would hand the leadership back |
| No handover at a wait over half a second | That is [a full network](elections.md#a-full-network), whose queues follow the leader, and a handover would stop writes for seconds |

**Slowness may come of leading.** An overloaded leader looks just like a starved one, and its successor would look the same three seconds later. Only trying
tells them apart. So a leader that hands over announces its wait as *the cost of leading*, and no voter is expected to do better than that. It takes that back
as soon as it finds itself slow as a follower too, which takes 1.5 s. Otherwise it stands until no leader has been slow for a minute, or for ten minutes.

Probes are a new kind of frame, sent only to a replica whose reply to the handshake says that it takes them. Nothing that decides an answer reads any of this.

| Passed over, and not built | Why |
|---|---|
| The read index's round trip, which followers time already | It always goes through the leader, so it has nothing to compare with |
| Stores' round trips | They rise with distance and with load, and no store has a figure for another leader. They would see a slow way to the clients alone, which probes do not |
| Doubling the patience after each handover | Two true faults in a row would wait for it, and overload would still cost several |
