# The redesigns on separate machines

## The questions

These were written before the machines were borrowed. Each was left by a run on 32 cores.

| Question | Why one machine cannot answer it |
|---|---|
| Does `tenfold` keep up for its 120 s, on replicas of 8 cores? How soon does a replica return under it? | At three quarters of that load the simulator takes 11.7 cores and is 2.5 ms late, so the run is void. The whole needs about 15, beside the replicas' 24 |
| Does `ingest`? | One machine offered 636,000 of its million writes a second |
| Are live subscribers slow in `catchup` because of the log's disk? | Delivery had 340 ms in a void run, where four servers and all stores share one disk |
| Do TLS and `takeover` cost heartbeats anything? | Under TLS they had 34 to 41 ms, in void runs, while subscribers made 15,000 handshakes on the replicas' cores |

The smallest fleet that gives each server its own machine, and the simulator room, has 25: three replicas, four feed servers and a coordinator of 8 cores; 8 store hosts, 6 load workers and 3 gateways of 4.
