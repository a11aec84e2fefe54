# Pacing those who fill a link

**It works under `tc`, misfired twice on the only real network, and does not ship.** [The patch](../../experiments/delivery/pace-a-full-link.patch) has it, with its tests.

## The problem

Two servers send at most 100 Mbit/s each, and 30 subscribers to every key want five times that. Fifty narrow ones then waited about 2 s for a change ([KF29](../bugs/KF29.md)).
TCP shares a link by connection, and fills its queue. So the relay, for which every feed waits, got the share of one subscriber, and each packet waited 160 ms or was lost.

## Options

| Option | Verdict |
|---|---|
| Those who catch up rest between writes while the relay's sockets are clogged, as in v0.7.0 | Still ships. It begins only once the relay is behind, needs three servers, and leaves live subscribers and keep-alives free |
| Long writes are held to 70% of a rate that a flag gives | A prototype had 62 and 130 ms. It needs the flag, and wastes the rest of the link |
| One bucket for all long writes | Not built. Every writer waits in it, and it takes a rule for what is long |
| A small send buffer on each socket, as a window | Not built. It ends the kernel's tuning of that socket for good |
| Each connection watches its own queue | Not built. It cuts those who take little as much as those who take much |
| **One share for each connection, steered by the queue, and enforced by the kernel's pacing** | The patch. Those under the share never wait. It covers gRPC, TLS and what is in the socket already, and no write path changes |

The link's rate is never known. The share starts at what is carried, divided among those with a backlog, and then follows the queue, which is the round trip less the shortest seen.

## What failed

| Guess | What happened | Rule |
|---|---|---|
| Long round trips on most paths show a queue | Acknowledgements that are put off look the same. Tests on loopback hung, probably paced to a few hundred bytes a second | It begins only if that many bytes are in flight, beyond two packets a path, or packets are lost in bursts |
| Any share will do | The kernel sends 64 KiB at once, so a server would seem silent | At least 128 KiB/s. A crowd that fills the link even so is left to [the pacer](feed-network.md) |
| The bytes acknowledged since the last look give the rate | Quiet connections are looked at seldom, and together. In the model the peak was 18 times the link | Each has its own rate |
| That is evidence enough | A model that tested it saw pacing begin on loopback in 7 of 9 runs on a starved machine. Wide subscribers then waited 2 s | Within one machine, only what traffic control holds is in flight. Elsewhere the link must carry 80% of its best of the last minute, some bytes must be unsent, and the look must be on time |
| A queue that stays may be cut against, down to a quarter of the peak | On a fleet that was [short of packets](early-rounds.md#packets), all eight servers paced, and half of the changes were delivered | A full link stays full when it is paced. If it carries under 80% of its best while the queue stays, pacing ends for a minute |
| Subscribers' round trips show when the queue has gone | A paced connection measures few, so they lag by a second. With four servers under TLS, pacing was given up as useless in three of six runs, and narrow subscribers waited 1 to 2 s | The queue is no longer than the relay's wait |
| A connection's last rate holds until it is next looked at | Bursts were counted many times, and the link's best came to twice its rate | Only once |

## Results

[`full-link.sh`](../../experiments/waits/full-link.sh) with [this workload](../../experiments/delivery/full-link.json), in turn with v0.7.0's servers, on eight quiet cores and seeds 7711 to 7713. All but one run were void, with the simulator 2 to 6 ms late. They predate the last four rules.

| | v0.7.0 | The patch |
|---|---|---|
| Narrow subscribers' delivery p99, ms | 2,245; 967; 1,761 | 187; 197; 172 |
| Their resolved lag, ms | 2,490; 1,090; 1,901 | 285; 340; 276 |
| Wide subscribers' delivery p99, s | 23; 21; 20 | 19; 29; 23 |
| Repeats, thousands | 27; 33; 17 | 0; 1; 2 |

The wide ones could be done in about 17 s, if they were spread evenly. They stay where they began, and in one trace that was 22 on one server and 8 on the other.

Single runs on a busy machine, all void:

| | Narrow subscribers' delivery p99, ms |
|---|---|
| Two servers, with all the rules | **432**, with the simulator 16 ms late. The link's queue stayed under 60 ms |
| Four servers under TLS, with all the rules | 188; 204 |
| The wide ones use gRPC | 208 |
| The link's queue holds 100 KB, so it loses packets instead | **352; 770**. In the second, too few paths lost packets at once, and pacing never began |

**A link with next to no queue is not mended.** Only Linux is asked about its sockets, so elsewhere nothing is paced.

## On a fleet

Eight servers carried the rated load, on machines whose network is a tunnel with much jitter. These are single void runs.

| Build | What happened |
|---|---|
| The first, under TLS | All eight paced within 2 s, and half of the changes were delivered. Rounds were also too frequent |
| With the rules above but the last two, plain | None paced. Delivery p99 was 153 ms, against 913 before rounds had a budget, and 20,316 before they had one of packets |
| The same under TLS, in `zone` | All eight paced 3 s into the load, before any fault. Delivery went from 208 to 1,220 ms, and lag to 2.5 s |

Whether pacing caused that delay, or only came with it, was not shown: there was no run without it. The fleet was gone before the last two rules could be tried.
A crowd of subscribers that all want the same has nobody to protect but the relay, so the next thing to try is pacing only those who take several times the median.
The patch also misses a link that narrows under load, since that carries less than its best. A model that tested it saw narrow subscribers wait 1.3 s there.
