# Checking 15 million deliveries a second

## The problem

Every subscriber's stream must be checked, on up to 1,000 machines, with no process that sees all of
it, and without taking the CPU that the run is there to measure.

## Options

- **Truth inside the values** (commit time, a sequence number). Deletes and short values have no
  room, and a lost last change goes unseen. Not built.
- **Stream the truth to subscribers during the run.** It costs CPU under load, and must be buffered
  for subscribers that are paused. Not built.
- **Judge order at once, and the rest afterwards.** Built. Each store host keeps a journal of what it
  committed. After the load, each subscriber process reads every journal once, and adds each write to
  one cell of the keyspace; a subscriber's expected digest is the sum of its cells.

A digest says that something is wrong, not what: `feed_missing` is exact when changes are only lost,
and otherwise a lower bound. Latency and lag are sampled, about 4,000 and 2,000 times a second in each
process, and joined with the journals in the same pass.

## The order check

Repeats are allowed until a resolved timestamp passes, so a digest needs the unresolved changes of
each subscriber. They are a ring with hash chains, and forgetting moves only its tail.

The first version looked up each key's newest arrival. It took 39 ns a change in a benchmark, hashing
included, and about 145 ns with 750 subscribers, whose rings do not fit in the cache. Each link now
carries the latest timestamp in its chain, which ends nearly every search at once, and the table of
heads is an eighth of the size: about 80 ns (profiles of 12-second runs on a busy machine). The aim
of a few nanoseconds was missed; hashing the key and value alone is over 30 ns there.
