# KC8: an upgraded node served an old copy of a v0.5.0 folder

**Found by** a model that was reading the code. A model acting as a tester showed it on the programs of 528707f1.

**How it showed.** A node was upgraded on a copy of its folder, and gave a value that had been overwritten.

**Cause.** Such a folder has no mark.

**Fix, in part.** A node of v0.5.0 keeps its saved bound on timestamps ahead of the time, and the map knows when each region was last reported. `storenode` now refuses to convert a folder
if the store reported any region over 30 s after that bound. A wrong refusal costs one more start of the earlier program, as the message says.

**Cost.** One scan of the map for the store's regions, at the one start that converts.

**Test.** `TestStorenodeConvertsNoFolderThatItsStoreRanOnWithout`.

**Left.** The tester's case still fails: its copy is under a second old. The bound is saved 10 s ahead, and v0.5.0 tells the replicas nothing of a write but a call for a timestamp, which a tick makes too.
So "it wrote, and this is the copy" and "it only ticked, and this is the folder" leave the same folder and the same log. With the margin and a heartbeat's period, a copy from the last 50 s can pass.
So can any after a restore, or after a reset of all that the store led.
At first only the folder's own regions were looked up, so a copy whose regions had all moved or merged away passed too. The scan has ended that.

**Tried, and undone.** To go by when the store was last heard covered those too, but refused true folders ([YC11](YC11.md)): the table of v0.5.0 does not tell a registration from a report.

## Closed in v0.8.0

A folder without marks serves only once the operator has had a survey grant it its keys. [Refusing older programs](../operating/older-programs.md) has the rule and its tests, which replace any known case named above.
