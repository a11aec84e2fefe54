# Testing ownership from outside

Marks, claims, surveys, closed clusters, vouching and a majority's clock each had tests and models by their authors. Earlier
redesigns lost data where two such mechanisms met. So a model that wrote none of them wrote `TestChaos`, which mixes them all on real processes.

## What is promised, and how it is judged

| Promise | The check |
|---|---|
| A key has at most one owner | Its reads and writes, sent to owners and to others, are linearizable. At the end one store serves it, and the map names that store |
| A confirmed write is lost only with a store that was given up | A key may go back only during a survey that listed it, and only if no other store has served it since the lost one fell silent |
| Subscribers are then told | No feed resolves past a read that contradicts it. None expires without such a survey, or a restore that did not keep feeds |
| An old folder cannot start in an open cluster | If one is let in, the run goes on with it, and the checks above find what it lacked |
| No remaining store sees a timestamp go back | Commits and routers' timestamps rise in real time. Across a restore only remaining stores' commits count |
| A minority of clocks cannot move time | One clock is put five years off, and no timestamp may be 100 days ahead |
| Vouching for a sound disk, or starting a minority on old disks, loses and expires nothing | Nothing is excused for either |
| P2 | A key's version and a region's epoch fall only across a reset, a grant or a restore |
| P7 and P8 | Six live feeds that resume, and replays from any past timestamp, are complete, ordered by key, and give nothing at or before a resolved timestamp |
| The commands say what to do next | An operator who follows `quarry status` gets every key and feed served again after each round |

The operator is honest, and so avoids two [exceptions](../../docs/guarantees.md#exceptions) to the promise: an old folder after a restore, and an untrue `--keep-feeds`. A store that reaches the old replicas is provoked, and what such a store answers is set aside.
It takes four steps unasked: it restarts what is down, resets the keys of a wrong report, dismisses a lost cluster's feed servers, and gives up lost stores.
To save 30 s it first drains such a store and resets the map, except in every tenth seed.

A seed picks the faults, but not what they interrupt, so it does not replay. Not covered: partitions, changes of membership, TLS, discarded history, stores without claims, and lost syncs.

## Runs

Each had five rounds of two to five faults, but for four under the race detector, which had three. The machine was heavily loaded, and most runs kept their files in memory.

| The test | Passed | Failed | Reads and writes | Feeds | Restores | Ranges granted | Vouchings |
|---|---|---|---|---|---|---|---|
| While it and the product were changing | 167 | 3 | 1,160,000 | 2,592 | 293 | 505 | 99 |
| As committed, on the product before "Give grants only to the disk that answered the survey" | 153 | 0 | 1,011,000 | 29,916 | 255 | 423 | 85 |

Runs that were cut short to start a newer test are not counted. Four of the first six hung until the operator learned to dismiss feed servers.

The checker catches 17 doctored records. With four seeds each, it caught `node-claims-take-twice` in one (a lost write), `node-surveys-expiry-stays-behind` in one (an
untold loss), and `node-4-hand-over-without-history` in three (gaps). So a few seeds are a weak net for a rare fault.
That is why `TestNoKeyIsLostOrHasTwoOwners` stays: it loses a node at each step of a move every time.

## What was found

No loss, wrong answer or silent gap.

| Found by | What happened | Outcome |
|---|---|---|
| Reading, then a case on real processes | A region left store 1, its receipt was lost, and it moved on to a store that was lost. After a restore the survey kept the leaving claim, which an old receipt then made a spare. The backup's route hid the gap, so the status never asked for the second survey | A plan keeps no route from a backup for a claim that is leaving. `TestOwnership` has the case, and `TestChaos` now often loses a store while moves are held |
| The same | After a wrong report that named a live store, the status said "Healthy" while routers reached no key | The status now names stores whose regions the map keeps refusing |
| Seed 395 | `recover` read a cluster that was still closed, and feeds expired in spite of `--keep-feeds` | Left, since that state cannot know how its cluster opened later. The manual says so, and the check allows it for a feed that spans both restores. At first a backup that was never used excused expiry too |
| Seed 3, once in CI and once in 12 runs | Cancelled moves had left half of the regions naming a second peer. The census took two for the usual number, so the status said that the sound ones lacked copies. Random orders soon end that, but the last round has none | The census and the planner count one copy for a store with claims. A full disk, the clocks' jump and feeds after a restore were suspected first, since the log was cut before its verdict. The verdict now comes first |
| Reading | During a drain the status was healthy only while a random order was pending | The advice to start a planner is allowed until the operator has run one |
| Seeds 181 and 2239 | The operator ignored advice to give a store up in a closed cluster, and trusted a status from before a give-up | Faults of the test, both mended |
