# BR7. `recover` took a log that was cut short or gone for a whole one

- **Found by** a model acting as tester, with real processes.
- **How it showed.** From a copy of a survivor's folder that had broken off, it founded a cluster on an old or empty map, and warned of nothing.
- **Cause.** It read neither the seal, which says where the log ended, nor the marks in the identity file. No log at all counted as an empty one.
- **Fix.** A log must reach its seal's mark, and a snapshot implies a log. A replica that starts makes the same check, and counts as damaged. `recover` refuses any folder that `identity.flaw` does, unless it is given `--incomplete`.
- **Cost.** The seal and the identity file each gain a field, which earlier releases ignore. After a crash there is no seal, and a log that has lost only its end is the same as one whose replica crashed sooner.
- **Test.** `TestRecoverRefusesALogThatIsCutShortOrGone`.
