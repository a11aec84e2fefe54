# NR14. A run that never served left no trace outside its folder

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A replica acknowledged writes while it was still applying its log, and died. The copy from its last clean stop then passed beside the untouched member file and memo: `recover` called it the newest, and a vouch for it was taken, in 4 runs of 4.
- **Cause.** Both noted a run only once it had recovered, which can be 40 s after it begins to acknowledge.
- **Fix.** Both start at the fence.
- **Cost.** None. The member file's write is still in the background: see [KC5](KC5-KC6.md).
- **Test.** `TestACopyFromBeforeARunThatNeverServedIsNoticed`.
