# GA2 to GA4: more ways past the gap of a folder that was copied beside its sink

**Found by** a model acting as a tester, on the fix of [GS7](GS2-GS3.md).

| | How it showed | Cause | Fix |
|---|---|---|---|
| GA2 | The refusal's advice passed other parts' gaps | It named the marker of the first part to fail | It names the lowest |
| GA3 | `--after` for the lowest part excused another's gap | Any `--after` turned the check off | Only one that reaches the part's own checkpoint does |
| GA4 | Once a reader had deleted the copy's files, its note was believed over `--after`, and after a refusal | With no file, the note stood for the last marker | Without parts, `--after` counts and the note does not. A refusal lowers the note first |

Those fixes left GA4 for a copy with parts or with no `--after`, and brought [GA9](GA6-GA9.md). They also refused a sound folder whose sink had stopped between a checkpoint and its marker, since it looked like such a copy (GA8).

**Fix.** All three, and the fixes above, were replaced by [one rule](../subscriptions/sealed-notes.md), whose page has its cost and what is left.

**Tests.** GA2: `TestTheAdviceForALiveCopyFillsEveryPart`. GA3: `TestAnAfterForTheLowestPartExcusesNoOther`. GA4: `TestALiveCopyStaysRefusedOnceItsReaderHasDeletedItsFiles` and `TestThirdPartyALiveCopyOfABucketIsRefusedThoughItsFilesAreGone`.
GA8: `TestAFolderGetsNothingAgainAfterARestore`, whose last marker is before the backup's checkpoint, and `TestEveryShortHistoryOfAFolder`.
