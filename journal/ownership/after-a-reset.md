# Who gets in after a reset

**The problem.** For a moment after a reset, any report of its keys is saved. That mark ends once a region is reported there twice. From then on three histories must come out right:

| | Before the reset | Reported twice after it | Then comes | Wanted | Version 5's tree | Version 6 |
|---|---|---|---|---|---|---|
| RS1 | The owner, evicted by a wrong report | An old copy | The owner | In | Out | Out |
| X | The owner | An old copy | The owner | In | Out | In |
| LE5 | A wrong report | The owner | A late copy of the wrong report | Out | Out | In |

**The rule, from version 7: no report that was sent before one of its keys was reset is judged after that.** Every report, full or short, gives the highest position that its sender has seen, and the tree knows when each key
was last reset. If that is later, the answer is "send in full", which brings a newer position. An owner sends it again. A store that has been stopped cannot. No clock is involved, and nothing lapses.

The first form of this rule had one position for all keys, and none in a short report. Both savings were bugs: [WR8](../bugs/WR8.md) and [WR2](../bugs/WR2.md), and together [WR1](../bugs/WR1.md).

- The tree tells 1,024 stretches of keys apart. Beyond that, the two neighbours whose positions differ least both get the later one, which can cost a round trip and never lets a report in.
- A step of a long reset does not date anew the gap that the earlier steps left, so owners return behind it.
- Two reports of a region in one message fare alike. Across messages, the Go client holds back one that has no counter until those of its region that gave an older position are answered.
- The position must be on the first try. If it were given only when asked for, a late first try would look like the report of a store of v0.6.0, which must get in.
  The Go client leaves it out only for a leader whose program cannot read it, and goes round a gateway that cannot ([MP1](../bugs/MP1.md)).
- A short report with no position is asked for in full if it changes the term on keys that were ever reset.

**Among the reports that are judged,** which includes all that give no position, the earlier rule still decides. On keys that were reset, no tombstone from up to that reset stands (an amnesty). But the last report of each region that the reset took
is revoked: it must come with a higher counter, or differ in epoch, term, leader, peers or range. That is all that tells X from LE5. A revocation also holds against a wrong report under
the owner's own ID, which no tombstone ever kept out. The model was changed first, and `TestResetsAmidWrongReportsMatchTheModel` holds the tree against it.
Every revocation of an ID counts, not only its last. And an earlier version of a region that was taken has the amnesty only with a higher counter ([XR5](../bugs/XR5.md)).
A revoked report gets in once its sender has heard that its ID was refused, and sends it again: retries end with an answer, and heartbeats go on. That replaced a wait of 30 s ([YA2](../bugs/YA2.md)).

| Option | Outcome |
|---|---|
| Each span knows its last reset, and runs are kept apart by period ([old-cases.md](../checking/old-cases.md)) | Not built. A record has no room, each split would pay, and each reset could cut the runs at every live ID, for good |
| The reset's own tombstones stand, and a newer report is pardoned | Not built. A long reset goes in steps whose ranges cover the earlier steps', so the next step's amnesty would lift them |
| End every connection that is older than the reset | Not built. It would keep out all that was sent earlier only if gateways, the leader's queues and gRPC's shared connections ended too, and each reset would cost every store a handshake |
| Each batch names the last position that its sender has seen, and one from before the reset must be sent again | Chosen. It costs the owners of those keys one more round trip, and a batch up to 10 bytes |
| Only keys with an amnesty are held to that | Built, and taken out. Amnesties lapse ([WR10](../bugs/WR10.md)) |
| One range around all that was ever reset | Not built. After one reset of every key it would tell nothing apart |
| A short report is asked for in full if its counter jumps | Not built. A store that counts all its reports together jumps every time |
| Delete the revocations, now that reports give a position | Not done. Other senders need them, and so does a Go store that was mended without a restart, whose client sends a retry again by itself |
| Judge senders that give no position as version 6 did | Built, and taken out. A region that a reset took could get in on other keys again |
| A list of reset ranges, each with its place in the queue of tombstones | Chosen. Whatever has left that queue, runs included, is earlier than every reset in the list. A plain heartbeat reads none of it |

**Bounds.** An amnesty ends when a later tombstone leaves the queue: after 65,536 more, and a cycle of heartbeats or as many again as the map has spans. An owner that is silent for so long is [KC14](../bugs/KC14.md)'s.
The last 1,024 amnesties and 65,536 revocations are kept. Once an amnesty has ended, the tombstone keeps out a wrong report with an ID of its own.

**A wrong guess.** The first test on real processes let the wrong report in. Its store repeated one counter above 0, which had no effect, so the mark never ended. A repeat now ends it.

## What no rule can do

This holds for reports that do not say when they were sent, and for senders that still run. Each row is one sequence of messages with two meanings. A, B and C cover the same keys, at rising versions.

| Messages | One meaning | The other | The map |
|---|---|---|---|
| A, B, reset, A | B was wrong, so A must get in | A is late, so P2 wants it out | Saves A ([KC10](../bugs/KC10.md)) |
| B, reset, perhaps A once, the same B | B's store is idle, and does not raise its counter | B is a late copy of a wrong report | Saves B |
| B, reset, A, A, the same B | Likewise | Likewise | Refuses B, until it comes with a higher counter or after that refusal |
| A, B, C, reset, A, A, B | B is the owner, and A an old copy (RS1) | A is the owner, and B and C were wrong | Saves B |

Version 6 chose the other way in the last two rows. The last is so a new way in for a wrong report, and the price of RS1. An owner goes on reporting, whereas a copy must be later than
the operator who stopped its store. This argument is a model's, and has not been checked by another.
