# Stores keep what a backup lacks

## The problem

A restored cluster took its backup's table of stores for the whole truth. It opened without stores that had joined since, and let in those that had been given up.
Seven bugs came of that (RT4, RT9, RT10, RT12, RT15, RT17, RT18), and it could tell neither a stranger's folder (OW4) nor an old one (RT3).

## The rule

Each folder keeps a *roll*: the cluster's ancestors, the stores that have joined and been removed, and the marks of up to 32 others. It shows that when it registers in a restored cluster,
and **what a roll says counts as if the backup had said it.** The rest follows from rules that were there: a known store is awaited, holds up surveys, may be named as a peer, and cannot come on an older folder.

A store saves the roll before it obeys an order or adopts a plan. So a giver knows its taker, and whoever saw keys made anew knows who had been given up.

| Option | Verdict |
|---|---|
| Learn from the roster of each store's last plan | It needs nothing new on disk, but misses every store that joined since that plan, and cannot tell a removed store from a later one |
| Learn from the peers of regions | A giver forgets a region once it has left |
| Always survey, and give up whoever is not named | A replicated store that is only slow would lose its copies, and a forgotten store still goes unnoticed |
| Refuse a removed store as soon as a roll says so | After two restores that each kept one side, the order of arrival would pick the winner. So removals are judged when the cluster opens |
| Every store's mark in every roll | Quadratic in the stores, and it changes all the time |
| Let the command check the list | The list may be given before any store has come. The replicas check it |

## The model

`TestARestoreLearnsOfEveryStoreThatMatters` has three stores that join, hand a key on and are given up, a backup from any moment, and stores that return in any order. Each part of the rule has a counterexample without it.
The first guess was that the rule needs no condition. The model found one: some store that was never given up must return.

## What no rule can do

Back up with store 1. In one history nothing more happens. In the other, store 1 is cut off and given up, store 2 joins, and the keys are made anew there. Restore, start store 1, and name it.
The backup and that folder are the same in both, and the first history must open. So a cluster to which only given-up stores return opens on their old data. Store 2 is refused when it comes.

## Cost

- A store with a folder reads its roll every fourth report, about once a second in a small cluster and 25 times a second over all of a large one, and syncs it if it has changed. That save gives no mark, and no write waits for it.
- When a store joins or is removed, each other store reads a list of all IDs, and its next order waits for that.
- A store's report looks at 32 records. Heartbeats, lookups and changes are untouched.
- Snapshots have a section 132, from cluster version 7. Folders of earlier releases have no roll until they have run with this one.
