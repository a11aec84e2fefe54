# XC9. A failed write of the member file was never repeated

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The file was unwritable for a second at a start. A copy from before that start later went undetected.
- **Cause.** Only a change of the record caused a write.
- **Fix.** A failed one is repeated each second.
- **Cost.** None.
- **Test.** `TestAFailedWriteOfTheMemberFileIsReportedAndRepeated`.
