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

A server has 128 streams, of which a holder takes no more than it leaves, and encodes two batches at once. A batch is written in pieces of 64 KiB, and a stream has no turn while it waits for its consumer. [Memory is not planned](../bugs/HC1-HC2.md).

## Figures

On three shared cores, with TLS, one consumer read 200,000 changes of 300 bytes in 1.06, 0.72 and 0.92 s. That took the feed server 3.3 to 4.4 µs a change.
With 61 more that read nothing, its peak memory rose by 71 MiB, and a new consumer got a write in 18 ms.

## A test by a model that did not write it

With TLS, the Python consumer went through 19 kills and freezes of three feed servers, the leader and itself, and got all 198,560 keys, with 11,850 repeats. It was back within 2.1 s, or in 15.9 to 16.7 s when its own server froze. Mixed versions were not tried. Three finds are fixed:

- The example confirmed a short write, so a full disk lost changes.
- Long batches shared 128 MiB while they were written. Beside 60 consumers that read nothing, a healthy one got none of three 8 MiB values in 78 s. It now gets them in 0.8 s.
- A query that did not parse was taken for one without a receipt, and so took over.

Repeated after the fixes, the run got all 195,460 keys, and the healthy consumer waited 1.0 s.
