# RC3. A transfer's outcome was never saved

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A transfer succeeded, and another followed. A late try of the first, under its write ID, moved the leadership back.
- **Cause.** A leader that has handed over can save nothing, and answered all the same.
- **Fix.** It answers as any replica that does not lead. The caller tries the successor, which finds the transfer made and saves that.
- **Cost.** One more try for each transfer. A gRPC caller that sends a write ID now gets `UNAVAILABLE` first, and must retry as for any write. The case that found the bug does not retry, and so passes only once it does.
- **Test.** `TestALateTryOfATransferUndoesNoLaterOne`.
