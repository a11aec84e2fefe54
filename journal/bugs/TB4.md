# TB4: the TypeScript subscriber followed another cluster's feed server

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Another cluster's feed server took a dead one's address. The example printed its changes, and missed its own for good.

**Cause.** It sent no `cluster_id`, and the manual's recipe for other languages did not name the field.

**Fix.** It asks the replica for the ID once, and sends it. It also prints keys that are not text as hex, since two of them could look alike.

**Test.** `TestThirdPartySubscriberKeepsToItsCluster`.
