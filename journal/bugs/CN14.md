# CN14: the TypeScript subscriber needed its one replica

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With that replica dead, it could not return to a feed server that had restarted.

**Cause.** It listed the servers before each attempt, and kept no list.

**Fix.** It keeps the last one.

**Cost.** None. It still learns of no new server while its replica is down.

**Test.** `TestThirdPartySubscriberOutlastsItsReplica`.
