# Marks on branches

## The problem

A mark dates a folder only against others of the same line. A copy that is taken to a restored cluster gets that cluster's registration, which is above every mark of the lost one ([XR4](../bugs/XR4.md)).

## The rule

A folder saves each *departure*: the cluster that it left, its mark then, and its registration in the next. It has been through every mark up to its own, except those between the two ends of a departure.
**It is old unless it has been through every mark that its store has shown.** A restored cluster learns such marks from its backup, from rolls, and from each folder that arrives. From a folder it takes the last mark in a cluster that was open.

| Option | Verdict |
|---|---|
| Save nothing until the cluster opens, as `raftstore` does | A store with claims must save that it has answered, or it could go back to the old cluster and move them. And a restore that opens would still make a copy new |
| Keep the old registration while the cluster is closed | Each save still counts, so a copy catches up by answering surveys |
| Date a folder by its last mark in an open cluster, and by nothing else | A store that answered, and died before it had the plan, would be refused by that cluster's own backup |
| Keep only the highest known mark of a store | Whether a copy is exposed would depend on whether it or the witness came first |

## The model

`TestNoRestoreMakesAnOldFolderNew` has a folder, a copy, a witness and three restores of one backup, each of which may open or not. Without departures it loses a write.
If marks from closed clusters bind other folders, it locks the true one out.

## Limits

If both folders have served, each lacks something, and once one has registered and the other has tried to, each is refused ([ZR8](../bugs/ZR8.md)). The operator then accepts one, or restores again and starts only one.
A store that saves no departures, as none of v0.6.0 does, is judged by its mark alone.
