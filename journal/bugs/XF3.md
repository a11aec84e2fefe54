# XF3: readers of a hung region that retry starved a healthy one

**Found by** a model acting as a tester, with processes, in the fix of [KF12](KF12.md).

**How it showed.** 300 readers of a region whose reads hung asked again every 10 s. Of the 200 keys (20 MiB) of the store's healthy region, 17 came in 30 s in one run, and 98 in the other. Without retries all came in 6 s. So the delay is not paid only once, as KF12 has it.

**Cause.** `stallgate` lets through 16 hung reads a second, in order of arrival. Retries keep its queue full, and each page of the healthy read joins the back of it.

**Fix.** A gate remembers the first keys of up to 2,048 reads that stalled or were given up. A read from such a key waits for places of another kind, until one is answered. So a read that hangs delays the others once, however often it is repeated.
Putting answered reads first would still cost each page up to 2 s. A share for each region needs a read's region, which a store's gate cannot know.

In one run of the first case, all 200 keys then came in 0.2 to 0.6 s, five times of five, with up to 1,242 reads hung.

**New keys.** Hung reads from keys that are each new, as questions about previous values are, still filled the queue. Each page of a healthy read then waited 10 s beside 300 such readers.
So a gate also keeps, in key order, where reads began to hang and where they were answered again. A new key fares as the nearest before it did, and those among the hung have a third kind of place.
A healthy region that lies just after a hung one waits among them for its first page, as every page did before. Hung keys that only ever fall are not caught.

**Cost.** Up to 64 more reads of each kind may be at work in a store, though only once some have stalled or been given up. A gate keeps up to 256 KiB of keys.

**Tests.** `TestReadersOfAHungRegionThatRetryHoldUpNoOther` and `TestEverNewKeysOfAHungRegionDelayAnotherOnlyOnce`, which drive the gate on a simulated clock. The second part was not shown with processes.
