# XS3: a folder of v0.6.0 took a subscription that was made again

**Found by** a model acting as a tester, on the programs of 0f354bad.

**How it showed.** Its reader had deleted the markers, and dropped 10 of the 20 keys in the new contents.

**Cause.** Such a folder knows only its subscription's name.

**Fix.** A folder that only v0.6.0 has claimed refuses a subscription that has an ID and has yet to send its contents.

**Cost.** A subscription made at cluster version 7, whose v0.6.0 sink is upgraded before its contents are through, needs a new folder.

**Later.** One that was made again before version 7 has no ID, and got in. Now [every subscription needs `--after`](../subscriptions/sinks-guess-nothing.md) for such a folder.

**Test.** `TestAFolderThatNamesNoSourceNeedsTheOperatorsWord`.
