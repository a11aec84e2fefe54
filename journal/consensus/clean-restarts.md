# Proving that a cleanly stopped disk is current

Seals are gone: see [the rule since v0.8.0](running-only.md).

## The problem

[Every start is a recovery](recovery.md), which needs a recovered majority of the *other* voters, or every voter. So with
one of three dead, a clean restart of another was an outage until someone typed `--accept-data-loss`. So was four of five
coming back after a clean stop. A mark on the disk is not enough, because a copy of the disk has the same mark.

## The options

Only the last was built. The others failed on paper, or in the model.

| Option | Outcome |
|---|---|
| Trust a mark of a clean stop | A copy taken while it was stopped, the usual way to copy a disk, erases later writes |
| Leave a one-time token with peers at the stop | Those who stop last have nobody to leave it with, so four of five fail after an orderly shutdown |
| Any bare majority may vouch | A starts with B and commits. A's copy then starts with C, which saw nothing. The model finds it |
| A witness compares its own term with the seal's | Each handover raises the term, so an orderly shutdown spoils the earlier seals |
| The seal's term is the replica's last | A later, empty incarnation can be fenced *at* a term that only the sealer held. It must be one that a majority held |
| **Witnesses remember whom they saw recover; the seal names the witnesses** | Nothing is sent or saved until the stop |

## The rule

Every recovery moves its answerers to a fencing term, above any that a majority has held. So the fence *is* the spending of the token.

- **Testimony.** Each replica keeps, for every other, the highest fence that its present incarnation can reach, and the highest that earlier
  ones can have. That is the term of a last round, or one more than that of an earlier round. When it is itself fenced it may have lost that, so it sets all to its own term, except for those that have just answered it,
  fenced or with a proved seal. For those it takes their fence or their seal's term, and adds what it has heard since it started.
  Of five, seven or so on, one whose own seal was proved *inherits* for the rest: it keeps its testimony, and adds that of its answerers, if they are enough.
- **The seal.** A replica whose disk is current writes, at a clean stop: a term that a majority has held; enough witnesses to make a
  bare majority with it, chosen by a roll call; the membership; its testimony; and where its log ends. Every start moves the log's end, an
  earlier release's too, so a seal serves once. One that was never fenced passes its seal on, with a note of that, and witnesses then forget what it asked.
- **The proof.** A witness vouches if it has seen no other incarnation ask for a term above the seal's. It must be fenced, or have a seal.
  A seal is proved if all its named witnesses vouch, or a majority of the voters do with a named one that is fenced or proved in turn; and if enough remain after striking
  off as many sealed ones as could be old copies too (one of five, none of three).
- A proved replica counts as recovered, for itself too, and in its further attempts. The rounds, the fence and the floor are as before.
- **The order.** Only one bare majority can be allowed to go on, and its members must name each other. A roll call says that its sender is stopping. Voters that
  stop together go in the order of their IDs, and name those that go last. Any choice of witnesses is safe.

## The argument

Suppose some proved seals are stale, and take the one whose later incarnation was fenced first. That incarnation asked either a
majority of the others, or, on this same seal, its named witnesses. (An older seal would have been stale earlier.)

1. If a majority of the others: it left out at most one of five, and none of three. More witnesses than that are honest, since a minority
   of disks is damaged and this is one. One of them saw it, and does not vouch.
2. If the named witnesses: if all of them vouch today, not all are old copies too. Otherwise one that is fenced or proved vouches. Of three or four voters it cannot be an old copy too. Of five, it
   was fenced when it answered, or it would not have counted. Were it stale now, it would have been so first.

What a witness forgot came from before its own start, so from no incarnation later than one that has since answered it. An incarnation that
stopped before it was fenced promised nothing, whichever copy of its disk says so.

A proved seal lacks only what incarnations saw that were never fenced. Of five, such a one counts only as one of three witnesses, and the other two had answered the
round before the last by then. The heir asks two fenced replicas of the three that these are among, or all three, so one that remembers.

A change of voters changes the majorities, so seals count only with their own voters, and no such change pending. The first change after the
stop is in the log of a majority of the others, and so of an honest witness.

## The checks

The first model cannot reach the four restarts that a stale seal needs, so `model/seals_test.go` is a second one, in which an attempt and a
commit are one step each. It was run before the code was written. It starts from any number of clean stops, and checks that no stale seal
is believed, that each attempt hears of every commit, and that fences rise.

| Rule | Replicas | Further restarts, attempts | Size | Result |
|---|---|---|---|---|
| Whole | 3 | 1, 3 | 1,066,565 states | safe |
| Whole | 2, 3, 4; 5 | up to 60 | 20,000; 600,000 random walks of 60 steps each | safe |
| Before unproved witnesses and heirs | 3; 5 | 2, 3; 1, 1 | 12,215,777; 14,104,649 states | safe |
| Any witness; a witness that forgets; a seal used twice; a fenced incarnation forgotten | 3 | | under 1,000 steps each | a stale seal believed |
| A proved witness keeps its testimony | 3 | | 1,128,800 steps | the same |
| Sealed witnesses taken as honest; named ones as proved | 5 | | under 1,700,000 steps each | the same |
| An heir that asks nobody, asks too few, drops its own testimony, or was not proved | 5 | | under 2,300,000 steps each | a fence forgotten |

The seeded simulation runs the real code, with interleaved rounds, sealed copies and changes of membership: 8,000 seeds pass. As first
written it caught neither of two planted bugs in 200 seeds, since a stale seal seldom goes on to lose a write. It now fails as soon as
one is believed, and catches them in 20 and 2 seeds of 200.

## What still needs an operator

- A crash, or a second kill, while another voter is dead. Nothing shows that such a disk is current.
- Of three: a witness that dies after the stop. Only one of the two pairs may be allowed, and nobody knows in advance which. Likewise, of three that all
  stopped, only the last two can go on alone.
- Of five: the four that come back, if two of them stopped before a change of voters. [No rule can prove that safe](../bugs/CO7.md).
- Of five: two dead, and two more stopped at once. Both could be old copies.

In each case the operator can [vouch](vouching.md) for the disks. Most now take a reboot too, since until then a replica has its [memo](memos.md).

## A new address

`quarry member move` is a change of membership that keeps the ID. Letting a replica announce its address would have needed no majority,
but a copied folder would then join by itself, with a second vote. The leader refuses while the old address still answers as that member.

## Long runs of the simulation

Seeds 0 to 9,999 of `TestSeeds` pass at b2f3479, and again at d07b1fb. Seeds 0 to 4,499 of each other `TestSeeds…` pass at b2f3479. No seed failed.
Each process ran 100 seeds on one thread, under `prlimit --data` of 1.5 GiB.
