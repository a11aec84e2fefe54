# SM9: a program that was cut off while every replica moved never found them again

**Found by** a model acting as a tester, and first listed under [SM8](SM8.md).

**How it showed.** A feed server stayed without replicas until it was restarted with new endpoints. So did gateways and clients.

**Cause.** Only replicas told of other replicas.

**Fix.** A replica's status names up to four feed servers. A client that has no replica asks one of those or a gateway, after 2 to 4 s and then up to every 30. A gateway asks a feed server. The leader tells the feed servers that it lists as missing, so they come back even if all were cut off together. An address is only a hint: whoever answers there must be a replica of the same cluster.

| Not chosen | Why |
|---|---|
| Feed servers ask each other, and nothing more | One zone's are cut off together, and small clusters have one |
| The leader tells stores too | Their ports speak their own protocols |
| Clients list the feed servers now and then | Polling, from every router |

**Tests.** `TestProgramsThatWereCutOffWhileEveryReplicaMovedFindThemAgain` and `TestAClientThatHasLostEveryReplicaAsksGuidesEverMoreSeldomAndFollowsAHint`.

**Cost.** The leader dials each missing feed server every 2 s until it is dismissed. While the replicas are down, each client dials a guide two to four times a minute. Every client hears when the first four feed servers change.

**Left.** A client whose endpoints, replicas and guides have all gone knows no address that answers, and nobody knows its own. No fix is possible there: give endpoints as names, which are looked up again. A gateway asks only feed servers. `go run ./test/known SM9` shows a client with no guide.
