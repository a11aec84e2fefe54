# TJ1: after SU3's fix, silent connections could keep all of the subscribers' memory

**Found by** a model acting as a tester of the fixes.

**How it showed.** 22 connections that sent only the header of a long request made every `Subscribe` overloaded for good.

**Cause.** A request was charged by its announced length, with no deadline.

**Fix.** It has the time that replicas give a long request, and then its connection is closed.

**Test.** `TestAConnectionThatStopsInALongRequestIsClosed`.

**What failed, and wrong guesses.** A caller that may subscribe, and keeps connecting, can still keep that memory full. It can with subscriptions too.
