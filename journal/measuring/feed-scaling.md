# Feeds on 1 to 8 machines

## Offering the load

A store host spent about 16 µs of a busy core on a write, under one lock, and its profile was flat: the
feed library 24%, Pebble's memtable 11%, the queue of open writes 9%. Nothing there would give a factor of two, so
the load comes from many hosts, and the work went into the two costs that grew with their number.

| Cost | Before | Now |
|---|---|---|
| Drawing work | Every host drew every write, and kept its own | Of a fast uniform stream a host draws only its share. Zipf streams are still drawn whole, so they are 5% of the workloads |
| Checking | Every load worker read every write of every journal | Workers take neighbouring ranges, and hosts send each only its keys |

Forty hosts then offered 1.2 million writes a second, on at most 0.83 of a core each.

## The runs

`bench/feeds/scale-writes.json` and `scale-subscriptions.json`, seed 1, with the rates or the count scaled:

    quarry sim run FILE --fleet HOST:PORT --insecure --duration 15 --feed-servers N --store-hosts 40 --load-workers 8

The 58 shared virtual machines were: eight feed servers of 2 cores and one of 8, 40 store hosts of 2, eight load
workers of 4, and one of 4 for the coordinator and a single replica. Their network is a user-space tunnel on the
machines' own cores, and processors differ by up to a factor of two. Writes have 100 bytes, and 1,000 subscribers take each
about once. The limits are a p99 of 250 ms for delivery and 500 ms for resolved lag, in the worst 10 s. Runs took 12 to 30 s. Every run made is here,
as the two p99s in ms, with misses in bold. The fleet was rented twice, and the second was a little slower.

| Servers | Writes a second | First fleet, e266db9 to 06d02cc | Second fleet, 06d02cc | Second fleet, with warm capture: 5c69929; 4a2406a |
|---|---|---|---|---|
| 1 | 100,000 | | | 209/317 at 4a2406a |
| 1 | 120,000 | 140/289 | | |
| 1 | 125,000 | | **257**/391 | **766/971** |
| 1 | 150,000 | **1,180/1,090** | | |
| 1 | 200,000 | **6,455/6,029** at 113a259 | | |
| 2 | 200,000 | | | 129/289 at 4a2406a |
| 2 | 250,000 | 92/242 | | **483/659** |
| 4 | 400,000 | | | **324/659** at 4a2406a |
| 4 | 500,000 | 72/228 | | **1,319/1,819** |
| 8 | 600,000 | 59/221 | | |
| 8 | 800,000 | | | **2,015/3,015** at 4a2406a |
| 8 | 1,000,000 | 108/352 and 130/444 | 69/289 | **1,901/2,949**, void; **1,696/2,621** |
| 8 | 1,200,000 | **Never drained** at 113a259, void; 160/**684**; 187/**692** | | **1,630/2,998**, void |
| 1 of 8 cores | 400,000 | 50/203 | | |
| 1 of 8 cores | 500,000 | **512/807** | | 160/287 |

| Servers | Subscriptions, under 20,000 writes a second | First fleet | Second fleet, 5c69929 |
|---|---|---|---|
| 1 | 15,000 | 219/332 | 159/259 |
| 1 | 25,000 | **274/1,098** | |
| 2 | 30,000 | 115/251 | 113/227 |
| 4 | 60,000 | 112/249 | 109/228 |
| 8 | 60,000 | 103/241 | |
| 8 | 120,000 | 108/242 | 106/233 |
| 1 of 8 cores | 40,000 | 109/365 | |
| 1 of 8 cores | 60,000 | 116/**1,417** | 111/**586** |

## What they show

- **Subscriptions grow in proportion**, at 15,000 for each server. **So did writes**, at about 125,000, **until warm
  capture**. A server that captures every key while they are quiet takes the whole of a load that starts at once, until it has
  shed the others' keys. On eight servers resolved timestamps stood still for the first three seconds, and later
  lagged by up to 1.1 s now and then. The same fleet passed with the earlier build minutes before, so
  **the target of a million writes a second is missed at 4a2406a**.
- **The machine fills before the server does.** At its limit a 2-core machine was 80 to 98% busy, of which the
  feed server was 0.7 of a core. Most of the rest is the tunnel. So the figures for one server are this network's.
- **Moving a shard's boundary costs more than the steady load.** The first run at 1.2 million had a delivery
  p99 of 74 to 87 ms until the first rebalancing, three seconds in. Then resolved timestamps stopped, and had not
  moved a minute after the load: 7.3 GiB of history was read and 5 million changes repeated. No run on one
  machine had been large enough to show it.
- **Past the limit for subscriptions, lag misses first**, in the two seconds after all of them connect at once.
