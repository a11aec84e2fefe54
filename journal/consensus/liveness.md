# Proof from after the request

## The problem

Two faults were found from outside, and they were one mistake: an answer about now, given from
something learnt earlier.

- `serving` meant "has caught up once since it started". A replica that had been cut off for 160 s
  still had it, passed `status --wait`, and the next step of a rolling restart took the majority.
- The leader counted a voter as alive for 0.4 s after its last message. A removal in that time left
  a membership with no live majority. Written as simulated scenarios, the fault had more forms: a
  dead learner was promoted, a handover to a dead voter held all writes until it timed out, and the
  default successor could be the dead one. A voter whose disk hangs goes on answering heartbeats, so
  it counted as alive for good.

## Changing members and leaders

| Option | Verdict |
|---|---|
| A shorter silence timer | Narrows the window, and refuses sound changes on a slow network |
| Any message that arrives after the request | It may have been sent before, and shows only one direction of the link |
| A ReadIndex heartbeat | Shows both directions, but nothing about the disk or how far behind the log is |
| **Saving an entry appended after the request** | Shows all that a vote on the next commit needs. Replicas of the released version answer it too |

Only the last was built. Under load the entry is a client's; on an idle cluster it is an empty one.
Writes go on during the check, so a refused handover costs clients nothing. A voter can still die
just after passing, as it can just after the command returns.

One scenario, of a removal followed by a lost disk, had reached its state *through* the fault, by
removing a voter while others were isolated. It now delays their answers instead.

## Status

`Status` tries a linearizable read and waits half a second for it. That one test covers cuts in
either direction, a deposed leader and a follower that is far behind. Using the background trial
reads would have been free, but leaves the same window as the silence timer did.

A read misses two things, which are reported beside it. A follower applies what the others have
committed without waiting for its own disk, so a write that has taken a second makes it `stalled`.
And two followers that cannot reach each other both serve, yet are no majority without the leader, so
each replica names the voters that it has no connection to. That rests on pings, and a link that
drops everything takes about 2 s to show.

The clients' own probe keeps its cheaper meaning, with `behind` and `stuck` beside it: it is on the
path of a failover, where waiting for a read would lengthen the outage.
