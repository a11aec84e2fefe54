# NU7: contents came again after an end that was never saved

**Found by** a model acting as a tester, on the fix of [JF5](JF5.md).

**How it showed.** A subscription was created with `--contents --after`, or by v0.8.0. Its subscriber had the contents and their resolved timestamp, saved nothing, gave that timestamp as `After`, and got them all again. So did a Go worker that had saved it.

**Cause.** That timestamp was also the first checkpoint. A program that gives the checkpoint as `After` sends the same, and must get the contents.

**Fix.** The contents now end one timestamp later. In the past that one may be a change's, so the client holds the end back, and has a second feed read from the checkpoint up to its first resolved timestamp. If no change has that one timestamp, it is the end. Otherwise the end is the checkpoint, and those changes and their timestamp follow at once.

| Option | Verdict |
|---|---|
| Read the contents one timestamp later | A change of that timestamp would be folded into them, and a delete lost |
| Give the changes of that timestamp before the end | Built first. Outside judges took them for contents, out of order or twice, six times in four minutes under load |
| Give no resolved timestamp until the feed has passed the checkpoint | A whole backlog would come before the contents' end |
| Have the replicas note that the end was handed out | Its subscriber may have died before it had stored anything |
| Refuse an `After` that is the checkpoint, where a change has the next timestamp | Stops for good a program that always gives its checkpoint, and died anywhere in the contents. That is far likelier than dying between the two batches |
| **Refuse it only once the replicas have noted that the end was handed out** | Ships, for the case below |
| End the contents one timestamp earlier | They would not stand at that timestamp if a change has the checkpoint's own, as one does after `--after` a commit |
| Open the feed again after that end | It would have to reset the filter of repeats, the sorter and the previous values |

**Cost.** Once for each such subscription, the contents' end waits for the history up to the next resolved timestamp, which is read twice. Over gRPC a subscriber still says `contents_consumed`.

**If a change has the very next timestamp,** no number lies between the contents and that change. A subscriber that ends between those two batches then asks the same as one that has had nothing.
So the client first saves `contents_end` as the checkpoint, to say that it is about to give that end. Until the end is confirmed, that timestamp as `After` is refused, with the step for each meaning.
It costs one save, and a program that always gives its checkpoint is refused too if it died between that end and its confirmation.

**What is left.** A worker still gets its part's contents again in that case: a part has no such field, and one for the whole subscription would refuse the workers of parts that do owe them. So does anyone until the cluster version has risen, even after a saved end, as in v0.8.0 (GD2). `go run ./test/known NU7` shows it.

**Tests.** `TestContentsDoNotFollowAnEndThatWasNeverSaved`, `TestAStartThatMayBeTheEndOfTheContentsIsRefused` and `TestAPartThatIsAtItsFirstCheckpointBeginsWithItsContents`.

A tester showed that a feed server of v0.8.0 does the same to a consumer over HTTP, whatever the replicas run (HF1). That is in the old program, and ends with its upgrade.
