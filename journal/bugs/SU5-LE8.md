# SU5, LE8: `quarry watch --until` printed too much or too little, and succeeded

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With `--contents`, an `--until` in the past gave the range as it is now. After a restore, `--until 0s` left out confirmed writes.

**Cause.** "Now" came from the command's own clock, which timestamps can lead. To hide that, any `--until` was raised to the feed's start.

**Fix.** A duration counts back from a timestamp of the cluster. Contents are read at `--until` if it has passed, and an end before the start is refused. `--after` still counts from the command's clock, which errs towards printing more.

**Test.** `TestFeedCommands`, which no longer waits for the clock to pass its last write.
