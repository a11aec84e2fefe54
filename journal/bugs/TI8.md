# TI8: a subfolder named `log-` and a number kept a replica from starting

**Found by** a model acting as a tester, on the fix for [CO9](CO9.md).

**How it showed.** With a folder `log-20270106` in its data folder, the replica exited with "is a directory".

**Cause.** The list of a data folder's names did not tell subfolders from files.

**Fix.** A subfolder's name, or that of a link to one, ends in a slash there, so it matches no log or snapshot. New segments avoid such names. It costs a `stat` for each name in a listing.

**Test.** `TestSubfoldersWithTheNamesOfFilesAreLeftAlone`.

**Not taken.** Ignoring a *file* of such a name that cannot be opened. It may be a segment that an earlier release wrote as another user, and a lone replica would then lose its writes.
