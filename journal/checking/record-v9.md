# The outside checker, on the first fixes after v0.8.0

Two of the fixes contradict what the checker expected, so it ran with [a patch](../../experiments/checker/vouches-and-deletes.patch). Models that wrote neither half read them, and found it as strict on safety.

- A restart beside a dead voter of three now [waits for a vouch](../consensus/running-only.md). The checker gives exactly as many true ones as the rule needs. Unpatched, it reports U1.
- In Debezium's format, deleting an absent key [gives no event](../bugs/JX4-JX13.md). The checker now requires just those to be missing. Unpatched, it reports P7 for those readers.

These are all the runs at 6b22b1c2, on a busy machine. Each held every promise. The fixes that came later have not been through it.

| Flags | Seconds | Seed |
|---|---|---|
| `-shards -features -tls`, with MinIO | 100 | 9201 |
| `-nodes -hashi -features` | 100 | 9202 |
| `-members -features -vouch` | 80 | 9203 |
| `-nodes -raft -features -tls` | 100 | 9204 |
| `-splits` | 60 | 9205 |
| `-restores` | 60 | 9206 |

Two earlier runs of `-hashi`, whose cores two packages of tests shared, missed only that feeds recover in 30 s. The same seed passed alone, and v0.8.0 took 29.8 s under that load. That was not traced.

Another found a fault in a fix: a subscription's contents did not come where programs of v0.8.0 expect them ([JF5](../bugs/JF5.md)).

Testers' older cases that now take a step which is refused: RT7 and QU7 need `recover --may-be-behind`, RT17 the cluster's ID with its timestamp, KC18's control a vouch, and JO5 a rolling upgrade from v0.7.0.
Two of their tests of random faults need [a line changed](../../experiments/checker/testers-judges.patch): one expects an event for deleting an absent key, and one the contents again after their receipt.
