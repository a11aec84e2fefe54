# Named subscriptions over HTTP

## The problem

In a trial, consumers in Python and Node each had to find the leader, choose a feed server, resume after a failure, and keep a fencing token. The options below were weighed, not measured.

| Question | Choice | Rejected |
|---|---|---|
| Who serves it | A feed server's HTTP port, which runs the Go client for each request | A replica: encoding values would compete with heartbeats. A new kind of server: one more to run, and it can fail too |
| Failover | Other feed servers' failures are behind the request. If its own server fails, the consumer asks any other, or a load balancer does | No server can hide its own end |
| Whose rights | The feed server names its caller to the replicas, which judge owners and limits as they always do. That holds for two calls, from the role `feed` alone | Checking at the feed server: a second copy of the rules, which races with a subscription that is made again. The price is that a stolen `feed` certificate can now take over any subscription |
| Reconnecting | With the last receipt, under the same token | Taking over each time: two consumers would replace each other for ever, and a request that a frozen server runs late would end the healthy one |
| Repeats | They are passed on | Dropping them takes up to 800,000 keys of memory for each stream, and a consumer that crashes sees repeats anyway |
| An end | A last line if the cause is final, and the response always breaks off | A clean end, which `curl` would call a success |

With TLS it waits for cluster version 8, since an earlier replica would judge a call as the feed server's own.

## Bounds

A server has 128 streams, of which a holder takes no more than it leaves, and encodes two batches at once. Long batches share 128 MiB while they are written.
Each stream can also hold one value that waits for that room, so 128 stalled consumers of 8 MiB values can take 1 GiB outside `--memory`'s plan. That was not tried.

## Figures

On three shared cores, with TLS, one consumer read 200,000 changes of 300 bytes in 1.06, 0.72 and 0.92 s. That took the feed server 3.3 to 4.4 µs a change.
With 61 more that read nothing, its peak memory rose by 71 MiB, and a new consumer got a write in 18 ms.
