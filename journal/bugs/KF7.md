# KF7: under TLS, readers with endpoints of two clusters read from either

**Found by** a model acting as a tester.

**How it showed.** About half of such clients got one cluster's sizes and half the other's. The project's own notes had admitted the delay.

**Cause.** To spare handshakes, a client that only reads asked one endpoint, and the others at a random time within 10 s. By then it named its cluster, and took the other's refusal for one failed endpoint.

**Fix.** An endpoint is asked at once unless the first replica has listed it as a member, or the client was given a `ClusterID`. Its refusal ends the client with `ErrWrongCluster`. A first try only asked sooner, and the tester's case still failed. As without TLS, the very first read does not wait for that.

**Cost.** Clients that name the replicas by other addresses than the members' own make one handshake for each as they start.

**Tests.** `TestAnIdleClientAtOnceNoticesEndpointsOfTwoClusters`.
