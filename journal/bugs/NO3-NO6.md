# NO3 to NO6: four slips of the operator's tools

**Found by** a model acting as a tester, on the programs of v0.8.0.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| NO3 | After `backup - >>FILE`, `restore` took the oldest backup with no word | Whatever followed a backup passed for the last block of format 5 | Only a backup that old may have that block, and then the input must end | `TestBackupsThatWereAppendedToEachOtherAreRefused` |
| NO4 | `rule list` said that three peers were met, with one on a store that was given up | The judge counted every peer | A removed store's makes up no number. A region that only a backup tells of is passed over, as gaps are | `TestBreaches` |
| NO5 | A survey gave lost keys to a store that had been cordoned, and was about to stop | Its plan knew only of drains | A cordoned store is passed over too, unless it has a copy of the keys or no other is left | `TestLostKeysGoToNoCordonedStore` |
| NO6 | After the replicas' clocks were set back, no cordon ended | It took the latest time of any store for the present, a dead one's too | Each region's heartbeat is held against its own leader's time | `TestACordonDoesNotWaitForTheTimeOfADeadStore` |

**Cost.** A look-up for each peer of a region that is judged by a rule.
