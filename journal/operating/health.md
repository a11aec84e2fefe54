# One verdict on health

## The problem

`quarry status --json` said `"healthy": true` with every store and feed server frozen, because it looked only at replicas. The
[dashboard](dashboard.md) had a fuller rule of its own, and the alerts a third. A dead feed server was named for 30 s and then forgotten,
while one that stopped cleanly was a fault for as long.

## Choices

None of the alternatives was built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is it worked out? | In package `health`, by whoever asks, from each server's own answers | On the leader, behind a call: there is then no verdict when one is most needed |
| Who exports the cluster's metrics? | The leader, with rules that drop the instance | Every replica: three surveys a scrape, and three alerts for each problem |
| What does `status --wait` wait for? | The replicas only, as `replicas_ready` | `healthy`: one dead store would stop a rolling restart |
| Who remembers a vanished feed server? | The replicated state. A server that stops cleanly dismisses itself | Prometheus alone: `status` would still forget. The earlier objection, degraded for ever, is met by `quarry dismiss` |
| Who is to blame for a late feed? | The store that holds it, if the replicas do not hear from that store either | Always that store: a frozen relay also makes stores look unreachable |
| Silent regions | A metric, from one scan a minute | Part of the verdict: each `status` would read the whole map, and stores choose their own heartbeat period |
| The last backup | A gauge in memory, and `max_over_time` in the rule | A log command: a backup would then need a leader |

With 2 million regions and 200,000 heartbeats a second, all on four cores, `quarry status` took 0.07 s and a scrape of the leader 0.07 s, or
0.9 s with the scan. These are single samples.

## What was wrong on the way

- The rules' windows of a minute never fire at Prometheus's default interval, also a minute, since a rate needs two samples. The tests ran at 15 s.
- The dashboard's client dialled the address that its replica listened on. With the shipped `0.0.0.0` that is in no certificate. It now dials the members.
- The dashboard's type check named a folder that had moved, so it checked nothing.

## Two more ways to be wrongly healthy

**Before the first count.** A large map's regions at risk are counted in the background. `quarry status` waited for that, but the dashboard and `quarry_healthy` took an unfinished count for one of zero.
It is now a problem, like all else that could not be checked. So the metric is 0 for one scrape after a change of leader, which is far too short for the alert.

**After a zone died.** Its stores were missed only once they were down, after 30 s. None of the rejected options was built.

| Option | Verdict |
|---|---|
| A shorter limit for all stores | A store with one region rightly sends nothing for 10 s |
| Miss a store that leads 100 regions after 3 s, as the whole map is | Stores may send all their heartbeats at once, in a period of their own choice |
| Look for a label whose stores are all silent | One more rule, and it says nothing of one store |
| **Miss a store that takes orders once it has missed a report** | The cluster sets that period, and the planner already judges by it. It counts only the time in which a leader served, so an outage accuses nobody |

That takes 3 s among nine stores, 15 s among 600 and 23 s among 6,000. A store that takes no orders has promised no period, and still has 30 s. Regions count as lacking copies only once a store is down.

## Certificates without a restart

A `tls.Config` has callbacks for a certificate, but none for the authorities that a dialler trusts, and verifying by hand loses the
check of an IP address. So every handshake starts from a copy with the newest credentials, which ride on the config's private key through
each `Clone`. The folder is read at each handshake, so no signal is needed and the steps of a move need no pause between them.
A restart used to close the connections of a dropped authority as well. The listener now does that itself.
