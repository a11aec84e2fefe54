# NS1: a webhook's sink waited for good for one that was killed

**Found by** a model acting as a tester, on the first fixes to the sinks.

**How it showed.** The receiver refused empty requests. After a crash and a restart, the only sink said that another had the subscription.

**Cause.** Two fixes met. Such a sink waits while the subscription is in use, and its own renewals made the dead one seem to be there.

**Fix.** A sink with no feed renews only a subscription that is out of use, and remembers that it found it so.

**Cost.** None.

**Test.** `TestASinkDoesNotWaitForOneThatWasKilled`.
