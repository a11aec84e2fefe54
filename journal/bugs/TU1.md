# TU1: retention passed a subscriber that was held at a standby

**Found by** a model acting as a tester. The last release has it too.

**How it showed.** A store's `History` failed while a shard's standby restarted. The holder had the keys attached, and went on. The standby's subscribers stood still, and expired after one window of retention.

**Cause.** Only a holder saves a shard's progress, and a session kept retention waiting only while it needed history.

**Fix.** So does any session that has had all that its server has resolved, if that is over 2 s old. In the same cases every change is then delivered once the store recovers.

**Cost.** Retention also waits, up to its cap, for a server whose own capture or import is stuck.

**Left.** The standby still turns to its own capture after 8 s, so those feeds stand still until the store can be read: `TestTU1_` in test/known/capture.

**Test.** `TestProgressStaysWhereALiveSubscriberIsHeld` in internal/feed/server.

**A further cost.** With a store down past the cap, and a new subscriber to its keys every 5 s, the retention point stayed the cap and a window old. At 94ca7c1 it returned to the window.
