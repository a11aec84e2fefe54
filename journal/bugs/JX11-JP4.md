# JX11, JP4: a statement timeout stopped the table's sink for good

**Found by** two models acting as testers, on the programs of 53a99d6f.

**How it showed.** The same merge was cancelled and sent again without end. Connections that kept breaking did the same to any backlog that was longer than one could carry.

**Cause.** A merge cannot be made shorter, and what waited for it ended with the session.

**Fix.** Each transaction lifts the timeouts. The driver no longer cancels a merge whose connection has broken. After two runs that got nowhere, changes wait in an unlogged table, and are sent in portions over new connections. See [the decision](../subscriptions/table-proofs.md).

**Cost.** Such a sink is slower until it is started again, and needs the right to create a table.

**Test.** `TestThirdPartyTableOutlastsTheDatabasesSettings`, and the breaking cell of `TestThirdPartyATableThroughEveryEvent`.
