# Two refusals after a loss

## A restore stays closed while the old cluster answers

Up to v0.7.0 the Go client asked the old replicas, and refused only if keys were made anew or the old cluster had removed a store. That let a backup be tried out beside the live cluster. It also let the live cluster give a store up *afterwards*, and on real processes both then confirmed writes to one key. A store that spoke plain gRPC asked nobody ([NR7](../bugs/NR7.md)).

Now the leader asks before it logs any command that can open a cluster: a naming, a registration, a removal or a plan. It asks too before it lets a late store in. Those commands are applied as before, so stored logs replay unchanged.

| Option | Verdict |
|---|---|
| Check only the command that opens | The model lost a write in 14 steps. A store answers the survey, a copy of its folder confirms a write in the old cluster, that is stopped, and the plan goes through. So the naming is refused too, which also leaves the folders free to go back. With that, 576,785 states have no flaw. |
| Refuse every registration | The cluster would not learn the addresses in a refused store's roll, and could then be opened without that store. So a store gets in if another check must follow. |
| Let only a command of the leader open a cluster | One place instead of four, but a program that names its stores would no longer find the cluster open on return. Only a restore with `--time-floor` goes that way, and `quarry init` waits for it. |
| Check in `quarry restore` | It has no certificate, and the old cluster can start again before the new one does. |
| Keep `--unrelated` in the leader's memory | A store that registers under the next leader would be refused. It is in the state instead. |

It costs up to 3 s for each such command if the old addresses drop packets, and a trial now needs a network of its own. A restore also forgets its backup's feed servers, which a trial showed as its own.

The model takes an old cluster as either always answering or never. What is left is one that the leader cannot reach within 3 s ([RT5](../bugs/RT5.md)). A late store is let in beside a server that does not identify itself, since an open cluster cannot be told that it is unrelated.

## The operator picks among copies

A write changes nothing by which spares rank. Three fixes of that rank each left a case where the older copy won ([VC1](../bugs/VC1.md), [NR5](../bugs/NR5.md), [NR1](../bugs/NR1.md)). The model finds one in 12 steps, with a folder and its backup both rejoining. It finds none once a plan names the rivals and the operator picks a complete one.

- The first form took a list of stores. That cannot say that each of two stores has the later copy of one region, as after two moves that crossed. So a pick names a store's region, or all of them.
- The pick comes with the call that finishes a survey, and is not in the log. A leader whose plan was made with another list makes it again.
- Ranks still order the list, and still decide among claims that are served.

[ZR8](../bugs/ZR8.md) stays. It is about two folders of one store, and is already a refusal.

## What a tester changed

- A cluster with a time floor asked twice a second, and so opened as soon as a live old cluster restarted. A replica that has found an old one now leaves the opening to `quarry survey`. That was kept in memory, so a new leader asked once more, and a store's retry of the last registration could open a cluster without claims in the same way. From version 8 the leader logs the sighting, which takes back the naming: the usual advice of a closed cluster then leads on.
- A leader of v0.7.0 ignored `--prefer`, and granted another store's copy. A plan now says that its leader heeds it, and the client checks.

## A search is logged before it begins

A leader that died between finding an old replica and logging that took the sighting with it, and a log of version 7 took none. The next leader then opened the cluster at the old one's next silence.

| Option | Verdict |
|---|---|
| Tell nobody of a sighting until it is saved | It hides the loss, and the cluster opens all the same |
| The operator's word holds only for the leader that heard it | Needs no log, but every election between the naming and the last registration would ask for a new naming |
| **Log each search before it begins, and its end if it found nothing** | Chosen. One that another finds unfinished counts as a sighting |

Searches that overlap share an ID, so 600 stores can still register together. It costs two small writes for each registration in a closed cluster without claims. A leader that dies during a search, of up to 3 s if the old addresses drop packets, costs the operator one more `quarry survey`.
A log of version 7 cannot take the first write, so there no new leader searches, or lets a store open the cluster, until the upgrade is over. A leader that still runs v0.7.0 asks nobody, which is why the manual has a restore opened before an upgrade.

Nothing is left that a leader has seen. An old cluster that is silent during every search is [RT5](../bugs/RT5.md).
`TestASightingOutlastsALeaderThatCouldNotSaveIt` and `TestUpgradeMustEndBeforeAStoreOpensARestore` fail without this.

A model acting as tester had twelve stores register with three replicas. At the sighting it killed, paused, stopped or replaced the leader, paused both followers, or killed all.
The cluster stayed closed in all 18 runs, and a survey then opened it. Without the rule, three of those six ways opened it.
