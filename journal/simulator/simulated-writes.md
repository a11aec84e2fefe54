# What a simulated write costs

**The aim of 8 µs was missed.** A write costs its host about 10 µs where it cost 15 on the same cores, and a million a second were not offered on one machine.

## The problem

[Pebble took 5.5 µs of a write and `storefeed` 6.4](simulator-cost.md#a-third-less-and-8-µs-a-write), so the simulator stopped long before the feed servers did.

## Storage

| Option | Verdict |
|---|---|
| A log, with each slot's versions chained backwards | Not built. Each page of a hot region's history would walk and sort all of it |
| Sorted tables that Pebble ingests | Not built. Uniform keys make every table overlap every other, so its compactions would remain |
| A log of our own beside Pebble | Not built. A batch would need two syncs, and recovery of its own |
| **One Pebble record for a batch's versions, sorted into a file every 65,536** | About 1.2 µs a write by profile. A batch is still atomic, with one sync |

Each file covers a stretch of time, so a read of recent history opens few. Copies of a version are harmless, so a kill in the middle of sealing or merging needs no manifest.
Trimming is a merge that leaves out what was replaced. A value that repeats one word is stored as that word, which Pebble's compression did before: a write takes about 60 bytes.

## The rest

- `storefeed` keeps young writes in a flat list of hashes, in place of two maps keyed by strings. `Begin`, `Stamp` and `Commit` of such a write allocate only the stream's chunks.
- The host finds a key's open writes in a bucket of its slot, not in a B-tree, and reuses the memory of values.
- The event loop stamps and publishes large batches itself, and does so faster than it begins writes. Three goroutines had passed the lock round every 32 items.

These were not measured apart. With one host, one replica and one feed server on two cores of a busy machine, in alternate runs:

| Host's cores | No writes | 40,000 a second, shaped like `ingest` | µs a write |
|---|---|---|---|
| Before | 0.35, 0.30, 0.31 | 0.90 (for 31,000), 0.91, 0.90 | 18, 15, 15 |
| After | 0.29, 0.29, 0.29 | 0.72, 0.65, 0.68 | 11, 9, 10 |

On seven cores, where the host took its four processors, 50,000 a second cost about 19 µs each against about 24: the threads' wake-ups are then half of it.
One host stopped at 83,000 a second, with its event loop full. So a run on one machine now gets a host for every 50,000.

All of `ingest` on 32 cores, in one run with 23 hosts, did 636,000 writes a second. The machine was full, hosts took 16 cores, and feeds fell 20 s behind, with no change lost.
Hosts then took their other processors from 0.7 cores on, and the run was not repeated at 0.85.

## The roofline

A write must miss the cache about six times, and copy or hash its 300 bytes five times: about 3 µs here. The largest part above that is `keymap.At` in `Begin`, at 1.5 to 1.9 µs for
about ten dependent misses. Next is each store's write to each feed server every 20 ms, at over 1 µs.
