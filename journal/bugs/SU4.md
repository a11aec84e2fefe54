# SU4: a transaction on other keys held back a subscriber that had a backlog

**Found by** a model acting as a tester.

**How it showed.** A subscriber paused for 6 s, and a write outside its range was open for as long. It then got no resolved timestamp until it had read its whole backlog.

**Cause.** A cursor was resolved only to just before the oldest change in any later block of the log, or in the open one, whatever its key.

**Fix.** When that bound is what holds a cursor, it surveys the blocks ahead. The survey notes the range's resolved timestamp and the log's end, and looks for the cursor's own
keys in those blocks up to that end that have anything old enough to matter. Blocks that come later cannot lower its result. So old changes in the open block cost a subscriber
that is up to date one round at most, where they could hold it for as long as they kept coming.

**Cost.** 8 bytes a block and 48 a cursor. A cursor with a backlog searches up to eight blocks for each that it reads, from disk if they are there. If every block has old changes
to other keys, it is resolved about once for each eighth of what it has left.

**Tests.** internal/feed/changelog/survey_test.go. One of them is a seeded model, in which no cursor may be resolved past a change that it has not read.

**Dropped on paper.** Keeping the keys of each block's old changes: a bounded summary fails with old changes on both sides of a range, and an exact one has no bound.
