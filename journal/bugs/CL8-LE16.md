# CL8 and LE16: a client was answered by another cluster, or refused its own

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** CL8: a restored cluster took over a hung replica's address. It answered a running client's scans and large lookups, and saved its
second Reporter's reports. LE16: another cluster was founded at an endpoint that had been dead since the clients started, and a third of them gave `ErrWrongCluster` for good.

**Cause.** CL8: a lane's own connection copied its hello from the shared one, which was dialled before the cluster was known. LE16: an endpoint's first
*answer*, however late, counted as proof that the endpoints were of different clusters.

**Fix.** The pool dials every further connection, with the cluster that it knows. Only an endpoint's first *connection* can put the cluster in doubt.
The same mistake was in calls: one that met a stranger ended there, and so did a watch, though the client's own cluster was in reach. It now sets that address aside and goes on.

**Cost.** While some replicas' addresses are another cluster's and the rest are dead, a call waits out its time, as it does when they are all dead.

**Kept.** A client with no `ClusterID`, whose endpoints disagree from the start, still refuses both. Taking the quicker would spread stores over two clusters in silence.

**Tests.** `TestNoConnectionIsAnsweredByAClusterThatTookTheAddress`, `TestACallThatMeetsAnotherClusterGoesOnToItsOwn`,
`TestAGRPCCallIsOfTheWrongClusterOnlyIfEveryReplicaIs` and `TestOnlyEndpointsThatDisagreeFromTheStartLeaveTheClusterInDoubt`.
