# Learners, lagging peers and swaps

## The problem

A peer was only a store's ID. A trial store whose regions are groups of etcd's Raft, on nine stores in three zones, showed what that hides.

| The store did | Then |
|---|---|
| Listed a learner as a peer | The addition was done at once. The old copy was removed, and the region ran on two voters until the snapshot arrived |
| Hid the learner, and raised `conf_ver` for it | The region had changed in another way, so the order was outdated |
| Had one peer wedged, on a store that was up | Removing a healthy peer was accepted, and stopped the region |
| Added a peer in the zone of the one to be removed | The region had four voters, and stopped with that zone |

## What a report says

| Choice | Option | Verdict |
|---|---|---|
| Where learners go | Among the peers, with a mark, as in PD | Whoever cannot read the mark takes a learner for a copy: earlier clients, the stores' totals, and the log at version 5, where marks must be dropped |
| | **Apart from the peers** | Dropping the roles leaves a true answer, and all that counts peers counts voters with no change |
| How roles are ordered | By `conf_ver` | Lagging is the leader's opinion, which its group never commits |
| | **By term and counter, like a size** | It needs no new rule. A store may raise `conf_ver` for a learner or not |
| How they are cleared | Only reports that say so change them | One lost report leaves a wrong role for good, and a leader that knows no roles can clear none |
| | **Every report replaces them** | A plain heartbeat means what it always did. Only a region that has roles pays for repeating them: two bytes, and its stores' IDs |
| A new leader | The map keeps the last leader's word | The new one could not say "none" without a new byte in a plain report |
| | **Names every peer that has yet to answer it** | So a step after a transfer must wait, and cannot be declined, when peers are lagging |
| In Go | Two slices in `Region` | 48 bytes more in each of a batch's 144-byte reports. Not built |
| | Bits by place among the peers | A short heartbeat has no peers, and callers sort and edit that list. Not built |
| | **A pointer, usually nil** | 8 bytes, and one comparison |
| In the tree | A field, or a table beside it | The record's 80 bytes are full, and a table would need its own copying for snapshots. Not built |
| | **Behind the peers in their list, with one spare bit of the leader's place** | Snapshots already copy that list |

Answers in frames carry roles only to a client that asks. A lookup asks with bit 8 of its first query's kind, which the last release's replicas and
gateways cut off. What an outdated report is told has no roles, since a report cannot ask without a byte more.

Before version 6 the leader takes the roles out of a batch. Refusing it would let the map go stale during an upgrade. A replica or gateway of the last release does refuse such a batch.

## What it costs a plain heartbeat

The commits before and after, run in turn on a shared machine whose load average was 50 to 70, so times are noisy.

| | Before | After |
|---|---|---|
| Bytes of 6,000 entries of `BenchmarkContended`'s traffic, in frames and the log | 133,584,067 | 133,584,067 |
| `BenchmarkMap/ShortHeartbeat`, 1 million regions, ns in the tree | 80, 76, 85, 75, 92 | 73, 82, 97, 67, 92 |
| `BenchmarkMap/FullHeartbeat` | 365, 373, 432, 408, 410 | 331, 351, 407, 304, 373 |
| `BenchmarkContended`, entries of 1,280, unlimited, millions a second | 5.0, 4.5, 5.0, 6.3, 3.2 | 4.3, 4.3, 3.8, 4.3, 3.4 |
| The same entries decoded and applied alone on one core, 200,000 regions: ns a report in the fastest tenth | 120, 110, 108, 103, 110, 116, 170, 104 | 108, 126, 107, 111, 130, 111, 109, 115 |

The fourth row looks like a loss, but its runs before differ twofold, and it shares three busy cores with four other goroutines. The fifth was made to settle that: its medians are 110 and 111, and its best runs 103 and 107.
So the cost is between nothing and 4%, and a quiet machine has yet to say which. A full report is no dearer, and a lookup's request is one byte longer.

## Orders

- **A step that is part done is sent again under the new guard.** Keeping the old guard would spare the store a second call. But a new leader can commit its predecessor's
  learner after it has been sent the step, and would then refuse that guard for good.
- **A change of roles alone sends nothing anew,** or each flap of a follower would cancel the store's call.
- **An unsafe step waits.** Declining it would end nearly every move at its transfer, and leave a peer too many. Held orders do not count towards the 256 in an answer, or they would hide the others.
- **Only a step that does harm needs a majority.** Requiring one after every step would leave a region that has lost it no way back, and stores whose other peers are only names can take that way.
- **A step that has been sent is not judged again.** Only a removal can lower the number of healthy voters, and a store does that at once.

## The result

The trial store was changed to name roles, and to swap by joint consensus. A checked feed missed nothing in any run.

| Case | Now |
|---|---|
| A snapshot takes 6 s | The order waits for the learner, and the region keeps three voters |
| One peer is wedged | Removing another is refused, and accepted once it has caught up |
| A zone dies with three moves done inside it, and one at its learner | Every region takes writes. The longest pause was 1.9 s, in which regions elected new leaders |
| A zone is lost for good | 36 regions are repaired by swaps |

Adding a fourth peer by hand beside one in its zone still makes a region that stops with that zone. The replicas know nothing of zones.

## Stale roles beyond one answer

A model that wrote none of this found one way past the check. A store's report brings the roles of its first 256 orders up to date. If those are then held, as all are when one store is wedged,
later ones come into turn, and were judged by the roles that they had at the last tick. Delivery now reads the map's roles itself.
