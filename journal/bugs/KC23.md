# KC23. A simulator's worker grows in a long run

- **Found by** a model, in [twenty minutes at the rated load](../requests/slow-seconds.md), where the largest load worker reached 2 GiB.
- **Tried.** One run of 150 s on three cores, with a twentieth of the regions and a thirtieth of the subscribers, and heap profiles. No load worker passed 150 MiB, so the 2 GiB did not repeat.
- **Cause, in part.** The subscribers' worker keeps its samples of deliveries and lags until the end, when the stores' journals judge them. They grew by 7 MiB a minute, which explains about 0.3 GiB with the collector's share. The routers' live heaps grew by under 2 MiB a minute.
- **The likely rest is the coordinator,** which the report counts among the load workers. With 2,600 splits, merges and moves a second on 2 million regions, its live heap went from 113 to 611 MB in 135 s, and it peaked at 1.2 GiB. That is 1.4 KB a change. It keeps the newest life of each changed key twice, for lookups and for watches, and a row for every ID that a watch was ever told of.
- **Fixed** by [packing settled lives, and dropping a row with its last life](../simulator/cheaper-checks.md). `TestASettledChangeTakesLittleMemory` shows it. The check of watches still keeps about 0.3 KB for each changed region, which the map bounds. The samples stay, since fewer would weaken the checks.
