# RT14: sinks exited while a restored cluster was closed

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** Sinks that were restarted in the manual's order had exited before the survey.

**Cause.** A sink waited out an outage only once it was running.

**Fix.** All its calls to the cluster go through one retry. A lone sink that begins again first proves its token, so as not to take the subscription back.

**Cost.** A sink with wrong `--endpoints` waits, and says why.

**Test.** `TestASinkThatStartsInAnOutageWaits`.
