# Vouching for a disk, in place of a forced recovery

Seals and their witnesses are gone: see [the rule since v0.8.0](running-only.md).

## The problem

[Every start is a recovery](recovery.md), so with one replica of three dead, a crash of another stopped the cluster. The way on was a forced recovery, which had to assume
that writes were lost. It [forked the log](lineages.md), raised the counters, made stores register again and expired feeds, although that disk had nearly always lost nothing.
And when it did lose something, the absent replicas could go on serving the other history ([TE5](../bugs/TE5.md)). The proof that nothing prevents this holds only while a fork keeps its cluster ID.

So the two cases are now apart. If a majority of the disks is sound, the operator says so and nothing forks. Otherwise `quarry recover` founds a cluster with a new ID.

## The rule

The statement is that **the disk has lost nothing since its replica last served**. The replica's answers then count like those of a recovered one, in its own attempts and in the others'.
The rounds, the fence and the floor stay as they were. Such a disk holds every term and entry that any incarnation promised, which is all that the proof asks of a recovered replica.

- It lasts for one process, and a refusal withdraws it.
- A folder that was found empty or damaged says so in its `identity` file until its replica has served, and is refused. The mark for an empty one is new: half refilled, it looked sound.
- The seal file now stays until the next fence. While it is there, the statement counts only in an attempt that the seal's witnesses answer too, apart from those that the operator says have crashed.
- It is no proved seal, so the replica keeps and inherits no testimony, and leaves no seal until it has recovered.
- A Go client sends the highest position that it has been told of, with each request for a replica's status. Every answer carries the highest among the clients that are still connected.
  If a majority answers and that is beyond every log, each of them withdraws its statement. The refusal names the client, and ends when that leaves, so a wrong number blocks nothing for good.
  The command waits until the process is 1.5 s old, since clients dial again within a second.

## Options

| Option | Outcome |
|---|---|
| Demote a dead voter by itself | It helps only if the demotion comes before the crash, and turns a cut that heals into an outage. Modelled outside this repository |
| "It is the disk that the last process left" | Two leaders, after 27.7 million states: that process may itself have started on a copy (`-word sinceCrash -crashes 2`) |
| Save the statement | Two leaders, after 6.0 million states: it is copied with the disk (`-word saved -crashes 2`) |
| Trust clients' positions in place of the operator | Two leaders, after 286,110 states. They show lost entries, but not lost votes |
| Take the statement for a proved seal | A witness forgets a fence, after 101,150 steps of random walks |
| Ignore the last seal's witnesses | A stale seal is believed, after 746 steps |
| Require that every witness has crashed | Safe, but untrue in [CO7](../bugs/CO7.md), where the witnesses run. A witness that answers has seen the attempt, which is all that is needed |
| Only the replica that is vouched for waits for its witnesses | **This was built first**, while the model ran. It failed after 177,192 steps: see below |

A stops cleanly, names C, starts again and is vouched for. B is fenced with A's answer alone, in a term that only those two have saved. A copy of A's sealed folder then starts beside C,
which truly says that A was never fenced. The copy has forgotten B's term. So the witnesses travel in A's answer, and whoever counts it must hear from them.

At first a client counted only against a majority of statements. A test on real processes then found a race: the sound replica saw the contradiction first and withdrew its true statement,
and the old copy, now short of a majority, kept its false one.

## The checks

| Check | Bounds | Result |
|---|---|---|
| The first model, with vouching at any stage before recovery | 3 replicas, 3 terms, 1 restart; 5, 1, 1 | Safe in 667,026 and 161,489 states |
| The seals' model | 3 replicas, 3 attempts, 1 further restart | Safe in 7,400,870 states |
| Its random walks | 2 to 5 replicas, 200,000 walks of 60 steps each | Safe. It also shows that true statements leave every commit in some answer, so clients refuse none of them |
| `TestSeeds`, with vouching among its faults, and waiting clients in a quarter | Seeds 0 to 9,999 | Pass |
| `TestSeedsWithVouching` | 300 seeds | Pass |
| `TestSeedsWithVouchingInAChangeOfVoters` | 300 seeds | Pass. With statements ignored, 52 of 60 stall |
| `TestSeedsWithVouchingBesideSealedCopies` | 1,500 seeds, a third with changes of voters | Pass |

Neither model has changes of membership, so only the simulation covers those. It runs the real code, and so came with it and not before.

The general storms are weak here. With the wait for witnesses taken out, or with an operator who lies, 200 seeds of `TestSeedsWithVouching` still passed: a storm seldom lines up a copy, a cut and a start.
The last test was written for that, and fails in 18 seeds of 200 for each. The mistake above shows only in the model, and in a scenario written from its trace.

## Folders that went through a forced recovery

The list of forks stays in the `identity` file and in greetings, since a rolling upgrade needs it, and it is only compared.

| Folder | What happens |
|---|---|
| Of the side that served | It goes on. An empty replica takes the forks of whoever greets it |
| Of a side that was given up, and knows it or was being set aside | It is not opened, and the error says to start with an empty one |
| The same, but it does not know | It refuses the other side. Once it has met a descendant that has served, whichever called, it saves that and stops |
| Of a fork that was never finished | It does not serve, since the counters were never raised. Its status names the earlier release, or `quarry recover` |

One thing is worse. A member that was given up used to count as an empty disk, and be refilled by itself. Now someone must empty it.

## A weakness that the new timing showed

Saving the mark for an empty folder moved the simulation's random draws, and `TestASnapshotArrivesWhileTermsAndLeadersComeAndGo` failed in 3 of its 5 seeds. On the last release it failed in 12 of 40.
A follower dropped all of its log up to its own snapshot. Once it led, it could not go on from the slightly older snapshot that its predecessor had just sent, and sent another.
Followers now keep the log back to their previous snapshot, and 40 of 40 pass. That costs each follower the disk for one more snapshot's worth of log.
