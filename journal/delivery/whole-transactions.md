# Whole transactions from a feed

## The problem

A feed orders each key by itself, so a subscriber that wants a consistent state holds changes until they are resolved. That has no bound: one open transaction, or one shard
that reads history, holds the resolved timestamp while every other key's changes keep coming. Reading more slowly frees nothing, since the timestamp comes behind them.

## The options

| Option | Verdict |
|---|---|
| Fail past a limit | A minute's outage of one store would end the feed at 15,000 changes of 300 bytes a second. Not built |
| Spill sorted runs to files | The client would need a folder, and a bound for that too. Not built |
| Forget the latest transactions, and subscribe again from there once the rest are through | **Chosen.** Feed servers already keep the changes on disk |

Since a commit timestamp whose transaction has been given is itself a resolved timestamp, each is a `Batch`. Checkpoints then need no new rule.

## What it costs

Sorting takes 1.0 µs and one allocation for a change of 300 bytes, among 20,000 in random order (`BenchmarkSort`, one run on a busy machine).
If a feed gives N times the limit between two resolved timestamps, that stretch is read N times. That was tested, and not timed.
