# What a stranger found in ownership and recovery

## The problem

Each earlier design of [ownership](surveys.md) lost data in ways that its authors' tests did not reach. So a model that had written none of this one read
the store, the ledger, the store table, surveys and restores, and tried what looked likeliest. A random fault test ran beside it, so it went for the edges.

## Finds

Each was seen to fail before its change.

| What happened | Cause | Now |
|---|---|---|
| A restored cluster kept a folder that lacked a confirmed write, and its survey said that nothing was lost. The backup had the higher mark | A closed cluster checked no mark, so that a newer folder could replace one that had answered | It checks against the mark that the restore found. A folder from between the backup and the loss still passes |
| The old folder of a given-up store could not join a closed cluster, and opening that made its keys anew, empty | New IDs were refused there, for fear of an empty disk | A folder with another store's data can rejoin. Surveys rise above its own, or its spares could outrank later copies |
| A timestamp that only a router held could repeat, with no clock wrong: after two quick restores, or once 15 new stores had each rounded their bound up by 5 s | Version 5's wait for a rounded bound had been dropped, and its tests weakened | One wait serves both versions. `storenode` again rounds up by only 10 ms while timestamps are far ahead, so it seldom waits |
| A store that never says what it holds was removed after a wrong report had taken its keys | Its silence counted as a word | It must say that it holds nothing, or be given up |
| An empty disk could answer for a store from before claims that had never reported on itself | The check went by that report | Any ID that was registered without a folder counts |
| A replicated store that came back on an empty disk was told to make its granted keys anew again | The last plan stays, and such a store has no mark | Only a disk that joined the survey gets its grants. A copy taken during that survey still would |

The authors found two more at the same time: the first claim of a new cluster wiped a rejoined folder's spares, and a backup's route hid that a leaving claim had no owner.

## Options for the old folder

| Option | Verdict |
|---|---|
| Take it, and list its claims as doubted, so that the plan needs consent | It keeps its ID. But an old taker lists nothing to doubt, and would take a region again from a giver that has no receipt |
| **Refuse it, as an open cluster does** | Chosen: one rule. The cost falls on whoever restores every store's disk from before the backup. Those must rejoin under new IDs, or come with an older backup |

## What held

- Subscribers that were live, named, begun during the loss or resumed from before it all expired when keys were granted anew. Those of other keys, and later ones, went on.
- Plans of 400,001 grants, and of 601 with keys of 16 KiB, passed whole through the log, restarts of every replica and the pages of the client.
- A state that was reloaded from its snapshot before each command gave the same answers and bytes as one that never was: 120 seeds of 250 random steps on stores, floors and surveys, through restores and the start of version 6. That test was not kept.
- By reading only: a recreation that outlasts version 5 is listed in the first survey, since that needs its store's answer.

## Left as it is

- A tool can fence a store without claims whose process has made no call for 3 s. That process then stops, so it costs time and no answer.
- An order's step is judged by its stores' last reports when it is delivered, and not again. Only the store can judge it at the moment that it acts.
- No earlier backup shows what `quarry raise-floors` did, so the command says to take another.
- A closed cluster's uptime runs, and it refuses saves of subscriptions. So one can reach its TTL meanwhile, and its subscriber is then told that it is gone.

## A wrong guess

With rejoining allowed in a closed cluster, the model lost a write twice. Both were its own shortcuts: a store that already had the survey's number answered without
pausing, and a store's newest folder could rejoin though the store had not been given up. The product does neither.
