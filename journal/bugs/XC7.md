# XC7. `member add` took down a lone voter that could not write its member file

- **Found by** a model acting as tester, with real processes.
- **How it showed.** If the file had become unwritable since the start, the voter exited at the promotion, and at each restart. Once the file was writable again, the command was still refused.
- **Cause.** The check read only the last write's result.
- **Fix.** The addition and the promotion each try a write first.
- **Cost.** Two more writes when a cluster of one grows. If the write just after the promotion fails all the same, the voter exits as for any disk error.
- **Test.** `TestALoneVoterPromotesNobodyWhileItCannotWriteItsMemberFile`.
