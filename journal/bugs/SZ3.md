# SZ3. A link between replicas was judged only by what came back on it

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A proxy stopped carrying the open connections towards a follower, but still carried its pings back. It stayed cut off, though new connections would have worked.
- **Cause.** The receiver pinged whether or not it heard anything.
- **Fix.** Members gossip twice a second, so a receiver that has read nothing for that long, and the time allowed for missing pings, closes the connection.
- **Cost.** An atomic store for each read from another replica.
- **Test.** `TestConnectionsThatStallOneWayAreReplaced`.
