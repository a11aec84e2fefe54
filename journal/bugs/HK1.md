# HK1: the advice for a live copy of a bucket was refused

**Found by** a model acting as a tester, on [sealed notes](../subscriptions/sealed-notes.md), before they were released.

**How it showed.** A copy in order of name has `.writer` first, and later markers. It was refused as older, with its last marker as the `--after`. The subscription that was made with that was then refused as another's.

**Cause.** The advice went by the note and the files. The check of who may continue a bucket read only the note.

**Fix.** Both take the same look, as a folder's did.

**Cost.** A start lists a copy's files once more.

**Test.** `TestThirdPartyAdviceWorksForABucketWhoseFilesAreLaterThanItsNote`.
