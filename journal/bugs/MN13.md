# MN13: status hid that its own certificate had expired

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** It said of a healthy cluster that no replica leads, and "connection reset by peer".

**Cause.** In TLS 1.3 a client writes before the server has judged it, so a reset can overtake the server's reason. And no answer was taken for no leader.

**Fix.** Every command checks the dates of its own chain first. If nobody answers, status says that it does not know whether one leads.

**Cost.** A command refuses to start on a machine whose clock is outside its certificate's dates.

**Test.** `TestACommandSaysThatItsOwnCertificateHasExpired`, `TestAnObserverThatNobodyAnswersDoesNotCallTheClusterLeaderless`.
