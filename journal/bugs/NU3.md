# NU3: a restored cluster refused timestamps that it had just given

**Found by** a model acting as a tester, on the fix of [RT2](RT2.md).

**How it showed.** After a restore that did without a store, and for the cluster's whole life, a named consumer over gRPC that kept v0.8.0's steps was refused its own checkpoint. So was a Go program that took a timestamp and subscribed from it, or went on from its last feed.

**Cause.** Every start that named no cluster was in doubt.

**Fix.** A start needs no ID where its origin can be shown.

- The Go client knows the last 256 timestamps, resolved timestamps and checkpoints that it has returned. The last one that a caller brought from elsewhere never passes, so one that keeps trying cannot meet its number by chance.
- A named subscriber in Go may give its checkpoint.
- A feed server that is about to refuse a start asks the replicas whether it is the checkpoint of a subscription of those keys which is in use.

| Option | Verdict |
|---|---|
| Take every timestamp between the first and the last that a client was given | A lost cluster's can lie between them |
| End the refusal some days after the restore | A jump can be longer, and a consumer that is restarted for ever would then go on silently |
| Give each restored cluster a band of each millisecond's timestamps, which others skip | It would need no memory, cover every transport and cure [NU2](NU2.md). But one call may take a whole millisecond's, the floors of a restore rest on the counter's rate, and v0.8.0 skips no band |

**Cost.** 2 KiB for each client, and one listing of the subscriptions for each such start over gRPC. A timestamp that a program has stored by itself, or got from a store, still needs the ID on such a cluster. So does a gRPC consumer that connects again from past its checkpoint.

**Test.** `TestATimestampThatTheRestoredClusterHasJustGivenNeedsNoID`.
