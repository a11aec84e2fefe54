# A share for each holder

One tenant took all of the feed servers' memory ([JT1](../bugs/JT1.md)) and all of an HTTP port's requests ([JT2](../bugs/JT2.md)). The options were weighed by argument.

| Rule | Verdict |
|---|---|
| A fixed quota | A setting, and wrong for one tenant or for a thousand |
| Take back from whoever has most | The fairest, but whoever is admitted is promised the memory to finish |
| Every holder takes no more than it leaves | A fleet of subscribers often has one certificate, and would lose half of each server |
| **A tenant takes no more than it leaves, and any other fifteen times that** | It needs no count of the tenants. Each greedy tenant halves what is left, so about a dozen together can still fill a feed server, and eight an HTTP port |

## The pools

| Pool | What keeps one holder from taking it | Test |
|---|---|---|
| A feed server's memory: connections, streams, feeds, scans, proxies, taps, hosted streams and long requests | The rule, across servers | `TestATenantLeavesEachFeedServerMemoryForOthersThoughItComesThroughAnother` |
| An HTTP port's requests | The rule | `TestNoHolderTakesAllOfAnHTTPPortsRequests` |
| An HTTP port's connections with a request under way | The rule | `TestATenantsUnfinishedRequestsHaveOnlyAShareOfAnHTTPPortsConnections` |
| A feed server's or gateway's descriptors | The rule | `TestATenantLeavesDescriptorsForOthers` |
| A replica's connections and open calls | Room is made from whoever burdens it most, and a tenant's connections now count together | `TestATenantsManyLightConnectionsCostNoOtherItsPlace` |
| Hosted streams | No more than it leaves, as before | Package `hosted` |
| Named subscriptions, and their keys | The same | `TestOneTenantLeavesRoomForOthersSubscriptionsWithParts` |
| The stores' history | `--max-hold`, now on every cluster | [KN13](../bugs/KN13.md) |
| The queue of writes | Turns by host and holder, as before | Package `writing` |
| A replica's cores for reads, and its room for long requests and answers | [Turns by holder](../requests/shares-of-reads.md), with light connections first. Whoever stalls is closed | Package `budget` |
| Permits, wide send buffers, pins and pages of history | Each is held for one write, or can be done without | Package `delivery` |
| Lines about denials | Ten for each holder in 5 s | `TestEachServerLogsItsDenials` |

Permits go to holders in turn, and then to each one's connections. Another feed server's connection is one holder's, and the holders behind it take turns within that.
