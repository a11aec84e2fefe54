# How reports travel

What ships: short reports, in framed TCP messages, from each store straight to the leader. Each other
design is a patch in `experiments/wire`, and `experiments/wire/compare.sh rated --duration 10` runs them all.
The first guesses were that gRPC would do, and that followers would have to gather frames. Both were wrong.

`rated` is the hard case: each heartbeat is due by itself, so a message carries only a few. Below is one
run of each at 63ac6ef, on machine B of [runs.md](runs.md). All four were void, with the simulator 3 to
8 ms late, so only the large differences stand.

| Design | Heartbeat p50; p99 | Lookup p99 | Busiest replica | Peak memory |
|---|---|---|---|---|
| Short, framed, direct (ships) | 7.5; 16.1 ms | 8.4 ms | 3.52 cores | 614 MiB |
| Whole reports, with keys and peers | 8.5; 20.7 ms | 11.5 ms | 3.70 cores | 625 MiB |
| The gRPC stream | 22.3; 56.3 ms | 32.1 ms | 5.22 cores | 670 MiB |
| Gathered by the followers | 7.4; 15.7 ms | 10.4 ms | 3.39 cores | 697 MiB |

- **Frames against gRPC** is the clear one: a third of the latency, and 1.7 cores less. The gRPC API stays,
  for other languages.
- **Short against whole** is a small gain that one void run does not prove. Prefix-compressed reports were
  not built: a short one has no keys to compress.
- **Gathering gains nothing on one machine.** On 600 machines, where a replica's packet rate is the limit,
  it took `rated` from a p99 of 62 to 88 ms down to 47 to 65 ms. That still misses 20 ms, and the patch does
  not follow a change of leader, so it was not adopted.

Messages are what costs. In a profile of `rated` at a656038, 58% of the busiest replica's time was in
system calls, and no function of Quarry's took over 1.3%.
