# ZC4. A crash left a segment unmarked for good

- **Found by** a model acting as tester, with real processes.
- **How it showed.** After a kill during the first sync of a new segment, `recover` took a copy that lacked all later files.
- **Cause.** The mark of [BR7](BR7.md) was written only then.
- **Fix.** Each start writes it again.
- **Cost.** One sync at a start.
- **Test.** `TestAStartMarksTheSegmentThatACrashLeftUnmarked`.
