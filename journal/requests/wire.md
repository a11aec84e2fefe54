# How reports travel

What ships: short reports, in framed TCP messages, from each store straight to the leader or
through a [gateway](gateways.md). Each other
design is a patch in `experiments/wire`:

    experiments/compare.sh "rated --duration 10" product wire/whole wire/grpc wire/gather

The first guesses were that gRPC would do, and that followers would have to gather frames. Both were wrong.

`rated` is the hard case: each heartbeat is due by itself, so a message carries only a few. Below are three
alternating 10-second runs of each at 77b0bec, on machine B of [runs.md](../measuring/runs.md). A star marks a void run
(the simulator was 2 to 11 ms late). Times are in milliseconds, and p99 is the worst window's.

| Work | Design | Heartbeat p50 | p99 | Lookup p99 | Busiest replica's cores | Peak MiB |
|---|---|---|---|---|---|---|
| `map` | Short, framed, direct (ships) | 1.66, 1.91, 1.63 | 5.6, 5.7\*, 5.1 | 6.5, 7.3, 6.0 | 2.75, 2.70, 2.65 | 613, 618, 609 |
| | Whole reports | 1.85, 3.74, 1.89 | 5.9, 12.7\*, 6.0 | 6.3, 9.7, 6.6 | 3.01, 2.68, 2.92 | 621, 622, 624 |
| | The gRPC stream | 2.27, 2.30, 1.87 | 8.6, 9.5\*, 6.8\* | 7.2, 7.9, 7.9 | 3.63, 3.60, 3.54 | 668, 681, 684 |
| | Gathered | 2.06, 2.08, 1.98 | 6.9\*, 6.0, 5.6\* | 7.1, 6.3, 6.3 | 3.16, 3.09, 3.06 | 669, 681, 680 |
| `rated` | Short, framed, direct (ships) | 8.1, 7.6, 7.5 | 17.0\*, 17.2\*, 16.6\* | 9.5, 9.1, 8.8 | 3.45, 3.42, 3.56 | 622, 618, 624 |
| | Whole reports | 9.0, 11.7, 9.4 | 22.5\*, 28.0\*, 23.8\* | 12.4, 14.5, 13.1 | 3.71, 3.49, 3.75 | 630, 632, 629 |
| | The gRPC stream | 26.0, 32.4, 20.7 | 72\*, 106\*, 58\* | 44, 64, 30 | 4.69, 3.96, 5.20 | 677, 670, 682 |
| | Gathered | 8.7, 9.9, 6.8 | 19.2\*, 20.4\*, 14.2\* | 16.4, 14.8, 8.4 | 3.27, 3.15, 3.46 | 704, 705, 705 |

An earlier run of each on `rated`, at 63ac6ef and all void:

| Design | Heartbeat p50; p99 | Lookup p99 | Busiest replica | Peak memory |
|---|---|---|---|---|
| Short, framed, direct (ships) | 7.5; 16.1 ms | 8.4 ms | 3.52 cores | 614 MiB |
| Whole reports, with keys and peers | 8.5; 20.7 ms | 11.5 ms | 3.70 cores | 625 MiB |
| The gRPC stream | 22.3; 56.3 ms | 32.1 ms | 5.22 cores | 670 MiB |
| Gathered by the followers | 7.4; 15.7 ms | 10.4 ms | 3.39 cores | 697 MiB |

- **Frames against gRPC** is the clear one: on `rated`, under a third of the p99. On `map`, where a message
  carries a store's whole tick, gRPC keeps the promise too, for 0.9 cores more. The gRPC API stays, for other
  languages.
- **Short against whole** is small on `map`. On `rated` whole reports were 5 to 11 ms worse at p99, and past
  20 ms in all four runs. Prefix-compressed reports were not built: a short one has no keys to compress.
- **Gathering gains nothing on one machine.** On 600 machines, where a replica's packet rate is the limit,
  it took `rated` from a p99 of 62 to 88 ms down to 47 to 65 ms. That still misses 20 ms, and the patch does
  not follow a change of leader, so it was not adopted. [Gateways](gateways.md) took its place.

Messages are what costs. In a profile of `rated` at a656038, 58% of the busiest replica's time was in
system calls, and no function of Quarry's took over 1.3%.
