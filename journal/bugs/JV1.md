# JV1a and JV1b: gateways throttled lookups, and feeds waited behind routers

**Found by** a model acting as a tester, on 32 machines and then on one, with the unchanged programs of v0.8.0.

**How it showed.** 200 routers asked for 40,000 keys a second, 30 ms from the replica. With no gateway all were answered. With two, 11,000 were, and the rest were refused as the client's own fault (JV1a). A feed then stood still after a takeover until the rush ended, for 24 to 33 s (JV1b).

**Cause.** A gateway gave the replica one client's window for all its clients. A client compared only gateways with each other. A feed server's lookups took turns with the routers' there.

**Fix.** [Three rules](../requests/shares-of-reads.md): a gateway opens as many links as its clients have windows, a client always has the direct way, and the cluster's own reads keep off gateways and have half of a replica's share. All 40,000 are now answered, and the feed goes on after 0.9 s, as without routers.

**Tests.** `TestAGatewayHasAsManyLookupsOnTheirWayAsItsClientsWould`, `TestLookupsLeaveAGatewayThatIsFullOrFallsBehindAndReturnLater`, `TestReadsGoRoundGatewaysThatAreAllSlowAndComeBack`, `TestTheClustersOwnLookupsKeepOffTheGateways` and `TestTheClustersOwnReadsHaveHalfOfALaneHoweverManyRoutersAsk`.

**Cost.** Up to 64 connections for lookups from each gateway to each replica, in a rush. A process that is both store and router sends its lookups direct, in more packets.
