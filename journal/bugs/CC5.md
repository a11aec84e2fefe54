# CC5: a lone sink that started while the feed servers were away exited

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** It was restarted in an outage of 15 s.

**Cause.** As [RT14](RT14.md).

**Fix.** The same.

**Cost.** None.

**Test.** `TestASinkThatStartsInAnOutageWaits`.
