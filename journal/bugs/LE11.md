# LE11: a second retry lost a region's newest size

**Found by** a model acting as a tester, who broke a connection twice running after an earlier outage.

**How it showed.** Every report was answered, and the map kept an old size.

**Cause.** Reports that came back went behind those that had come back before. One without a size then overtook the last that had one, and outdated it.

**Fix.** Each report has a number, by which the backlog is put in order before anything is sent after a failure. That is 8 bytes for each waiting report.
Two goroutines that sent at once could also swap their messages, so only one sends at a time.

**Test.** `TestReportsThatComeBackKeepTheirOrder`, and `TestMessagesLeaveInOrderWhoeverFlushes`, which is a race: at four times its length it caught the swap in 4 runs of 10.

**Rejected.** Putting them at the very front would reverse two messages that fail together.
