# Slow relays, and what relaying costs

## The problem

| Case | What happened |
|---|---|
| TU3 | A relay whose way to a store was slow, but never silent, was kept |
| TU4, TU9 | After a hiccup or a burst on a store's narrow link, each server fetched the same bytes through each relay |
| One of two servers 100 ms away | Lag p99 was 1,122 ms. The healthy server was 773 ms behind, since half its stores came through the other |

## How a relay knows that it is behind

| Sign | Verdict |
|---|---|
| Each batch gives the store's newest position | The first plan, and not built. The backlog of a slow way sits in socket buffers, in batches that were up to date when they were written |
| The age of ticks | Not built. It needs a clock, and cannot tell a slow way from a store that gets no timestamps |
| No read has ended at the end of a batch for half a second | Chosen. A store writes each batch at once, so a relay that keeps up often has nothing left over. Stores need no change |

The relay tells its followers how many bytes came in that time, so silence is the same warning with 0. A slow way and a narrow link at the store look
alike, and only trying another relay tells them apart. A trial ends at that relay's own first warning, and the next begins 2 s later. On a shared link that
wastes about a tenth. Followers decide by the relays' figures and not their own, because two groups that chose differently would halve the link for good.

A store's streams at a relay are now all alike. A follower takes the first that leaves it no gap, so those that come together share a catch-up.

## How a server knows that a link is slow

The rule was 3 s of waiting for one echo, which a distant relay never causes. These are single runs on two busy cores, with two servers.

| Rule | 100 ms away | 5% of messages stall for 200 ms |
|---|---|---|
| No echo within 100 ms, for 3 s | The healthy server is 61 ms behind | Never left |
| Late echoes have cost 1.5 s more than a twentieth of the time, with a probe each 100 ms | Left | Left after about 11 s |
| The same, with a probe always under way ([patch](../../experiments/relays/late-echoes.patch)) | Not run | Left after about 7 s |
| Chosen, and run on quiet cores: the first, or half a second of gaps that a ping should have ended | Lag under 160 ms from the fifth second | The same |

Leaving the relay did not mend subscribers' p99, which stayed at 1,047 ms: half of them were on the distant server. Once they moved too, it was 171 ms from the fourth second.
With one server stopped for 50 and 90 ms of each 100, it was 192 and 355.

The clients' rule, `choice`, was not used. It moves clients at random so that they do not move together, and a store's followers must. A server's own relay would also win every race.

## Copies

A change was copied by the filter, into a frame, into a queue, through a pipe or socket, by the frontier, and twice by the log. The first three are now one, the pipe is gone,
and a batch is decoded once for all followers. That leaves four copies in the process.

The load was real servers under diskless stores that only count, with values of 1 KiB. CPU is of all the feed servers, in µs a write.

| This change alone, in turn on two busy cores | Before | After |
|---|---|---|
| One server, 150,000 writes a second | 3.10, 3.01, 2.85 | 2.20, 2.37, 2.50 |
| Four servers, 100,000 | 8.45, 8.55, 8.57 | 8.06, 9.00, 9.18 |

**That copies were the cost was a wrong guess.** With four servers there is no gain. At 400 MiB/s on one, a write takes 0.96 µs to save to disk, 0.41 to read from the socket, 0.32 to
schedule, and 0.43 for all four copies. The estimated floor was 0.4 for everything, and the socket alone takes that.
Two more copies could go, for about 6%, if the log took events where they lie and a relay applied its own batches. That was not built: a server that stalled would then stall its relay's other followers.

| With the log on disk, single runs on quiet cores | Cores a server | Lag p99, ms | Peak MiB a server |
|---|---|---|---|
| One server, 400 MiB/s | 1.1 | 130 | 413 |
| Four servers, 801 MiB/s, of which each captures half | 1.4 to 1.7 | 152 | 421 |
| The same before these changes, with no log on disk | 1.1 to 1.7 | 153 | 715 |
| Four servers, 988,000 writes of 300 B a second, 600 stores, 2 million regions, 1,000 narrow subscribers and 3 to everything | 1.4 to 1.8 | 750 | 638 |

The last row's lag was not traced. With 100,000 regions and 20 subscribers it was 228 ms.
