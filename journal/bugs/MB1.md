# MB1. A copy from when there was one voter served by itself

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A cluster grew from one voter to three. The first came back on a copy from before, elected itself beside the true leader, gave old epochs and repeated IDs.
- **Cause.** The only membership that the copy knew was itself, so its own answer was enough.
- **Fix.** The [member file](../member-file.md) remembers the growth. A lone voter that lacks its file waits to be vouched for.
- **Cost.** A lone voter whose folder is moved without the file needs one `quarry member vouch`. One that is put back to an older copy needs `quarry recover`. The bug remains if the file is put back too, where no fix is possible.
- **Test.** `TestACopyFromWhenThereWasOneVoterDoesNotServeAlone`, `TestSeedsWithGrowthAndShrinking`.
