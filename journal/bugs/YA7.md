# YA7. A lone voter that had moved offered a vouch that could not work

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Its folder was moved without the member file, and status gave `quarry member vouch` with the old address.
- **Cause.** A replica knows only the address in its membership.
- **Fix.** Status puts in the address at which it answered, and the manual says to move the file too.
- **Cost.** None.
- **Test.** `TestAReplicaThatHasMovedIsVouchedForWhereItAnswers`.
