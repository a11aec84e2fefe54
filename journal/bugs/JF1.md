# JF1: a stream that was left behind expired a healthy subscription

**Found by** a model acting as a tester, with real servers.

**How it showed.** A consumer left a server that was cut off, and went on under the same token. When the network returned the old stream expired, and stores discarded history that the checkpoint needed.

**Cause.** The replicas believed any report of expiry that had the token.

**Fix.** The report says how far its feed had come, and is ignored if the checkpoint is past that. The retention point alone could not decide it, since history is also lost with a store.

**Cost.** None. A report that gives no position is believed, as before.

**Test.** `TestAFeedThatWasLeftBehindExpiresNoSubscription`.
