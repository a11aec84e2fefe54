# The record after the fixes at the limits

A model acting as a tester made 30 runs of the outside checker, of up to 60 s, on new seeds and on commits fac1bb26 to 16654bbb. None showed a lost write, a stale read, or a missed or disordered change.

| Checker | Held |
|---|---|
| Unchanged | `-shards`, `-shards -big` on seven cores, `-nodes -raft`, `-nodes -hashi`, `-restores` |
| With [the patch](../../experiments/checker/vouches-and-deletes.patch) | `-shards -features -tls`, `-shards -big -features -hot -shifty`, `-members -features`, `-beside 4`, `-beside 5`, `-vouch`, `-splits`, and seven more mixes |

Another model read that patch, and found it as strict on safety.

Seven runs failed. Six were of the unchanged checker: a restart beside a dead voter [asks for a vouch](../consensus/running-only.md), and Debezium's format has [no event](../bugs/JX4-JX13.md) for deleting an absent key.
The seventh was starved on purpose. With `-held -stripe 1`, feeds recovered in 8 to 16 s on seven cores and in 60 s on three, and missed the limit on two (GR8). That is the overload of [KF31](../bugs/KF31.md).

Not tried: `-upgrade`, `-wide`, `-max-hold`, `-long`, `-blank`, `-sabotage` and wrong clocks.
