# Slow servers, lost zones and surges in the simulator

## The problem

Workloads could kill, freeze and isolate, so nothing in the project showed a server that is slow and not dead, the loss of a zone, or an overload.
The faults had to work for an ordinary user on loopback, and cost other runs nothing.

## Options

| Fault | Chosen | Passed over, and why |
|---|---|---|
| Delay, loss, one-way cut | The keeper's proxy, in front of each server and on its way to peers and stores. Each keeper applies only its own server's conditions, so a fleet works the same way. | Network namespaces and packet filters are truer, but need privileges and tools. Faults inside the client's dialling would put test code in the product, and miss gRPC. |
| A starved process | Stopping and continuing it in every 100 ms. | A control group needs delegation. |
| A slow disk | A seccomp filter on the thread that starts the child. The parent lets each sync go on after the delay. | Preloading does nothing for Go. A hook in the product would ship. FUSE needs a mount. |
| A zone | The event is split into those that exist already, when the run begins. | A fault of its own would repeat their rules for overlapping and undoing. |
| Overload | Heartbeats fall due a factor more often, on replicas of one core. | Offering twice what eight cores apply is beyond the simulator on one machine. |

None of those passed over was built. A proxy cannot tell who dials it, so a gateway's or feed server's own calls to the replicas are not slowed or cut.

Two mistakes showed in the first run of a surge. Its end stretched the delay of a host that was behind by the factor, so that heartbeats seemed 26 s late:
a change of pace now waits until the turns reach it. And the rate counted the heartbeats that a client merges by itself, which made the best second
look like 1.46 million: only saved reports count now.

## What the product does at 30a1359

One run each, on four cores of a busy machine. **All were void**, with the simulator 2 to 5 ms late, and none gave a wrong answer. The `slow-` workloads had
their full load, with each fault cut from 20 s to 9. Figures are the p99 of the median second after the grace, in ms: heartbeats; lookups; resolved lag.

| | `slow-leader` | `slow-follower` | `slow-gateway` | `slow-feed` |
|---|---|---|---|---|
| Before any fault | 31; 33; 195 | 24; 26; 157 | 17; 25; 143 | 6; 7; 146 |
| 15, 10, 15 and 100 ms away | 151; 79; 545 | 26; 95; 261 | 45; 79; 184 | 11; 10; 573 |
| 5% lost | 842; 557; 1,573 | 19; 22; 142 | 41; 342; 177 | 9; 10; 511 |
| Stopped half the time | 81; 78; 301 | 17; 60; 162 | 22; 63; 162 | 8; 9; 188 |
| 30 ms more for the disk | 41; 38; 178 | 29; 26; 170 | | 5; 5; 140 |
| Cut inwards | 19; 18; 152 | 13; 11; 134 | 25; 30; 152 | 7; 5; **7,545** |
| Cut outwards | 21; 23; 157 | 15; 14; 154 | 18; 22; 149 | 9; 9; 149 |

Only the cuts moved the leadership. The feed server that was cut inwards held subscribers up for as long as the cut lasted. It still renews its lease,
since that call goes direct, but the cause was not traced. The proxies cost the coordinator 0.4 to 0.9 cores, its other work included.

| Scaled down | Result |
|---|---|
| A twentieth of `zone`, with `--secure` | Heartbeats 82 and lookups 47 in the worst window, against 20. `converge_s` 5.1, against 2. Acknowledgements paused for 268 ms when it froze, and 139 when it died. |
| `overload`, with a surge of 10 s | 1.87 million reports a second were due and 424,000 saved, against 665,000 at best. Lookups had 651 ms, and splits 15 s. It had not recovered 20 s later. The two hosts were themselves 23 s behind, so this says little about the replicas, and the factor of 20 is a guess until it runs on 32 cores. |
