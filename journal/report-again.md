# A feed asks for the report that it waits for

## The problem

A feed follows an heir only once the map names it, since [silence shows nothing](heirs.md#silence-shows-nothing). So one late report among 400,000 held every wide subscriber.
`takeover` forces 6 s of lag and had 12 ([TH1](bugs/TH1.md)). A late report of a split or merge leaves a gap, which held a feed in the same way, and a lost one held it until the next heartbeat.

## Options

| Option | Verdict |
|---|---|
| Believe an heir once the old store is silent | Built earlier, and lost writes |
| The feed server reports the offer | Puts a wrong store's word in the map, for routers too |
| Stores send every announcement twice | Doubles the replicas' load just when it is highest, and does nothing for a gap that another store's report makes |
| **The feed server asks the store to report again** | Chosen. The map judges the report as any other, so a wrong store gains nothing that its next heartbeat would not |

## How it works

The store's claim remembers that the map did not name it. The scan that follows at its next tick carries one bit for those keys, unless the report has been heard meanwhile. The bit weighs in no choice between stores.
A prototype set it only for keys that the map had denied the store, which left out gaps, and handovers from a store that then froze.

The prototype also passed every request on. Replicas that were 5 s behind would have had each waiting report 50 times from each server. `storefeed` now doubles the pause for each key, which makes that 7 times in all.
The node reads a channel, so a slow node delays no scan. A store shows the ability only once its node has taken that channel, and stores of v0.7.0 are never asked.

In the simulator a repeated report is as likely to be late as any other.
