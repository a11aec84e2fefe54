# KC8: an upgraded node served an old copy of a v0.5.0 folder

**Found by** a model that was reading the code. A model acting as a tester showed it on the programs of 528707f1.

**How it showed.** A node was upgraded on a copy of its folder, and gave a value that had been overwritten.

**Cause.** Such a folder has no mark.

**Fix, in part.** A node of v0.5.0 keeps its saved bound on timestamps ahead of the time, and the replicas know when each store was last heard. `storenode` now refuses to convert a folder
if the store was heard over 30 s after that bound. A wrong refusal costs one more start of the earlier program, as the message says.

**Cost.** None. A first fix looked up the folder's regions instead, which showed nothing once they had moved, or after a reset or a restore.

**Test.** `TestStorenodeConvertsNoFolderThatItsStoreRanOnWithout`, `TestStorenodeConvertsNoOldFolderAfterAResetOrARestore`.

**Left.** The tester's case still fails: its copy is under a second old. The bound is saved 10 s ahead, and v0.5.0 tells the replicas nothing of a write but a call for a timestamp, which a tick makes too.
So "it wrote, and this is the copy" and "it only ticked, and this is the folder" leave the same folder and the same log. With the margin and a heartbeat's period, a copy from the last 50 s can pass.
So can one from after the backup, in a restored cluster that is still closed, and any if a conversion died between its registration and its first save.
The margin is a threshold, and cannot be 0: a report may be saved after its process has ended, and the true folder would then be refused.
