# NF1 to NF3: open writes and long keys at a feed server's limits

**Found by** a model acting as a tester, on the programs of v0.8.0. **All are open.** The causes are from reading, and no fix has been tried. None loses a change.

| | How it shows | Cause |
|---|---|---|
| NF1 | With `--memory 512MiB`, a region moves during a transaction of 6,000 keys of 16 KiB, or 550,000 of 128 bytes. Its feed never goes on, and the status blames a healthy store | `attaching.attach` cuts two pieces for each open write, which count as regions. Once the store is overdrawn no cut is made, so the rest keeps the giver's holds. `tidy` joins pieces only below the lowest hold, which is one of those |
| NF2 | 32 stores each open 750 keys of 16 KiB, and the server takes 601 to 652 MiB of 512 | The bounds that `captureReserve` stands for add up to more than it: holds, kept events, answers, the pieces' overdraft and the relay's queues. Kept events are counted by length, not capacity |

[NF3](NF3-parts.md) is fixed. The cases are in `test/known/measured/feeds`.
