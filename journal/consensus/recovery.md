# Recovering from an old or empty disk

## The problem

A restored copy of a disk looks like an ordinary restart. The replica may have voted in terms it
no longer remembers, and acknowledged entries it no longer holds. The Raft library does not
notice: the replica votes at once, and panics when a leader's heartbeat names an entry that is
gone. So every start is treated as if the disk were old.

The promise: nothing is lost while a majority of the disks is intact. A disk counts as damaged
from when it loses something until its replica has recovered.

## The first rule, and why it is wrong

Ask the peers once. Adopt the highest term heard with the vote in it spent, and vote only for a
log that reaches the highest log heard. With three replicas the model finds nothing wrong with
that. With five it does, because the answers need not include whoever is counting the earlier life:

- B votes for A in term 5, is wiped, and hears term 4 from C, D and E. It then votes for E in
  term 5. A and E both win.
- B acknowledges an entry to leader A, is wiped, and hears from C, D and E, which lack the entry. A
  then reaches C and commits with A, C and B's earlier life. B, D and E elect a leader without it.

One cure is to attach to every vote and acknowledgement the lives its sender knows of. That
changes the counting inside the library, so it was not built. The other is to end the term.

## The rule

A replica starts silent: Raft sees no message. It asks the voters in rounds, each with a new nonce.
A round is complete with answers from **a majority of the voters that are recovered, not counting
itself**, or else from **every voter**. Only replicas that answered all earlier rounds in the same
life count, and each saves its term before answering.

1. Learn the highest term, H.
2. Ask them to move to H. Repeat while anyone answers with more.
3. Ask them to move to H+1, the **fence**. The most advanced voter's log in these answers is the **floor**.

The replica is then *admitted*. It follows leaders from the fence on. It votes, also for itself,
only in terms above the fence and for logs that reach the floor. It is *recovered*, and answers
clients, once an entry from the fence's term or later is committed, applied and on its disk.

One change to elections goes with this: a replica grants a pre-vote for term T+1 only once it has
saved term T.

## The argument

1. **No term T+1 exists before a majority has held T.** A campaign needs such pre-votes, a fence
   follows round 2, and a handover or a step down comes from a leader that a majority elected.
2. **The fence is at least every term that existed before the start.** If T+1 existed, a majority
   held T. A majority of recovered replicas meets it, and by induction a recovered replica's term
   is at least any that its earlier lives held. If instead every voter answered rounds 1 and 2 in one
   life, there was an instant between the rounds when all those lives were running. Most disks were
   intact at that instant, so one of them belongs to that majority. Either way H ≥ T.
3. **So no vote is cast twice**: earlier lives voted at or below the fence, this one only above.
4. **Earlier acknowledgements stop counting.** They were for leaders already elected, in terms up
   to H. Any majority that commits with one includes a replica that answered round 3, which
   acknowledged before it answered, since afterwards it refuses that leader. So the floor covers
   the entry, and the replica votes as if it still held it.
5. **The leader forgets what the earlier life held**, because it is a new term. This is also what
   keeps the library from panicking.

A majority of empty or detectably damaged disks is refused too, though every voter answers. The
exception is a cluster that has committed nothing since its founding.

Where no round can complete (three replicas, one dead, another restarting) the status says who is
missing and names [`quarry member vouch`](vouching.md). Half of the voters
[are now enough](running-only.md), if a majority answers.

## What it costs

Every start, a learner's too, ends the term. The leader campaigns the moment it is fenced and keeps
its proposals, which commit under its next term. In runs of real processes on a busy machine the
longest gap between acknowledgements around a wiped or rolled-back follower's return was 15, 16 and
27 ms; events that did not touch the replicas showed 10 to 28 ms.

## The model

`internal/consensus/model` searches every state of an abstract Raft: one entry a term, votes and
acknowledgements that outlive their sender, and restarts with the same disk, an empty one, or any
lower term and any log of that age. It checks one leader a term, and that each leader holds every
entry committed in an earlier term. States are compared by a 64-bit hash, up to renaming.

| Rule | Replicas | Terms | Restarts | States | Result |
|---|---|---|---|---|---|
| Whole | 3 | 3 | 1 | 469,783 | safe |
| Whole | 3 | 4 | 1 | 4,399,230 | safe |
| Whole | 3 | 3 | 2 | 22,396,057 | safe |
| Whole | 5 | 2 | 1 | 10,506,192 | safe |
| Whole | 3 / 3 / 5 | 4 / 3 / 3 | 2 / 3 / 1 | | unfinished after 10, 10 and 25 minutes; no violation by then |
| None | 3 and 5 | 3 and 2 | 2 and 1 | 2,953 and 52,932 | two leaders |
| No floor | 3 | 3 | 2 | 1,764,676 | a committed entry lost |
| No fence (the first rule) | 3 | 3 | 2 | 14,779,819 | safe |
| No fence (the first rule) | 5 | 2 | 1 | 658,283 | two leaders |
| No round 2; no pre-vote rule; any answer counts | 3 | 3 | 2 | 10 to 24 million each | safe |

The last row means that those three parts rest on the argument alone: a counterexample would need
more than these bounds. Two restarts among five replicas were not searched. Changes of membership,
repeated attempts and progress are left to the seeded simulation.

The rule was argued first, but coded before the model ran, which is the wrong way round. The
model's first "violation" was its own: it held a leader to entries that a later term committed.

## Membership

Answers carry the committed membership and any later ones in the log. A round must be complete in
all of them. The floor comes from committed voters only, which is safe because a leader takes no
proposal while a change is pending: whoever holds a later entry knows the change is committed.

That left a hole, found by reading, since the storms never remove below their first size. Of A, B
and C, a removal of C commits on A and C while B lags. A loses its disk, hears from C that the voters
are now A and B, and takes its floor from B, which lacks acknowledged writes. One lost disk of three
erased them, silently; so did two of five. `TestARemovalAndALostDiskCannotEraseACommit` showed it.

Now a round is incomplete while the floor is short of the entry that holds the committed membership.
Everything before that entry is then covered, and every write after it was committed among the new
voters. In the story above the cluster stops and names `quarry recover`, since C's folder has it all.
Refusing when half the disks are damaged would have missed an old copy. Committing a removal only
with a majority of the remaining voters would avoid the stop too, but changes the library's counting.
The window closes before `member remove` answers, as the entry after the change commits without C.
Seeds 0 to 9,999 pass with the new rule.

## What the simulation found

| Found by | Bug | Fix |
|---|---|---|
| A scenario | A lone replica whose log was damaged back to its founding state took itself for a new cluster, and served | Detected damage rules that exception out |
| 6 seeds of 10,000 | Of two voters one was removed. The other restarted, heard of the removal, ignored the removed one's vote, and still needed it | A change that is in the log and known to be committed takes effect without a leader; an entry follows each change, so that its commit is on disk before the operator is answered |
| 1 seed of 10,000 | The floor was the log of a learner about to be promoted, which cannot campaign | The floor comes from voters |
| 1 seed of 7,200, once full links were among the faults | A recovering replica greeted a learner whose addition was in a log but never committed. That ID then went to another address, and two processes held one vote. The seed showed only a stall, but two leaders were possible | Only the voters of an uncommitted membership are greeted. The simulation now fails as soon as an ID has two addresses |

One stall was foreseen: a floor that was never committed can vanish with its only holder. An admitted
replica that sees no leader for two seconds therefore asks again.

## A whole restart that never ended

The [independent check](../checking/independent-check.md) found it. Two voters that had joined since their snapshots greeted an
empty third before replaying their logs, so with the old members. It had no address to send its answers to, the
connections stayed open, and all three waited for good. The simulation greeted anew with every message, so it could not show this.

The first fix had a replica whose question went unanswered for 0.3 s send its members along with it. That missed learners, since
nobody asks them: an empty one that was greeted with only removed voters stayed in recovery beside a serving cluster. The simulation now
greets once a connection, and `TestAnEmptyReplicaGreetedWithOutdatedMembersRecovers` stalled in all five seeds.

The cause of both was that the membership travelled only in a greeting. Now every replica tells every member when it learns
of a new one, and again each half second.

| Option | Why not |
|---|---|
| Reconnect at each change | A follower takes a closed connection for a dead leader |
| Tell once | A link drops messages while it is connecting, which is just when a restarted replica replays its log |
| Tell until acknowledged | More state, to save two small messages a second on each link |
| A new kind of message | An older replica would close the connection. An answer that no round counts does the job, as it does for a removed replica |
