# GA2 to GA4: more ways past the gap of a folder that was copied beside its sink

**Found by** a model acting as a tester, on the fix of [GS7](GS2-GS3.md).

| | How it showed | Cause | Fix |
|---|---|---|---|
| GA2 | The refusal's advice passed other parts' gaps | It named the marker of the first part to fail | It names the lowest |
| GA3 | `--after` for the lowest part excused another's gap | Any `--after` turned the check off | Only one that reaches the part's own checkpoint does |
| GA4 | Once a reader had deleted the copy's files, its note was believed over `--after`, and after a refusal | With no file, the note stood for the last marker | Without parts, `--after` counts and the note does not. A refusal lowers the note first |

**Cost.** A reader that has left one old marker may have to delete it after a restore. A sound folder whose sink had stopped between a checkpoint and its marker is refused too (GA8), since it looks like such a copy. The refusal names the `--after` with which it goes on. With parts, that skips what the lower ones have yet to send, so it is given only without them.

**Tests.** `TestANoteIsNotBelievedOfAFolderWhoseMarkerIsBeforeTheCheckpoint` has GA4. GA2 and GA3 were shown only by the tester's cases.

**Still open.** A copy with no marker's file is exactly a sound folder whose reader has deleted everything, which must go on. So its note is believed if it has parts, or is given no `--after`. Nor is a copy with the very newest note compared with its files, outside a restore. Never believing the note would repeat changes behind their markers after every restore. This place has had four fixes: what would end it is a layout in which the sink, and not the reader, deletes the files. `go run ./test/known GA4` shows it.
