# KF4: a change followed the marker that covered it

**Found by** a model that read the project's own records, at 528707f1.

**How it showed.** A frozen sink woke after its standby had marked, and sent what it held. After a restore, a sink repeated all between its checkpoint and the markers.

**Cause.** Nothing at the destination refused it.

**Fix.** Kafka: as [SK5](SK5.md). After a restore: Kafka and folders tell the sink their last marker, and it sends nothing at or before that. A webhook gets sequence numbers, by which it can refuse. No more is possible there: a request can be delayed after its sender has died. See [sinks.md](../subscriptions/sinks.md#fences-and-identity).

**Cost.** A small file for each marker in a folder.

**Test.** `TestKafkaRefusesASinkThatWasReplaced`, `TestAWebhookCanRefuseASinkThatWasReplaced`, `TestASubscriptionMadeAgainIsNotHiddenByOldMarkers`. The fault tests of Kafka now forbid any change after its marker.
