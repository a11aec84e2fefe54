# Four runs that failed on a full machine

A model acting as a tester traced four runs that failed at a machine load of 100 to 240, and ran each once more at c1a08227, on cores of its own, at a load of 17 to 46. The first runs' full commands, and their servers' logs, were not kept, so flags and lengths were rebuilt from the checker's logs. A seed fixes the draws, but not who leads or the timing.

| Run | Seed | What failed | What the log shows | The quiet rerun's result |
|---|---|---|---|---|
| `-splits` | 234 | P10: two followers were "behind" 30 s after "trap, rolled back". Also U1, which is the dropped C12 | Slow, and not stuck for good. Both had the whole log (379), and the same counts of regions and departed IDs. Their indexes (368, 377) were past their "applied" (362, 376), which moves only when a batch ends. Afterwards all three reached one position and gave backups equal to the byte. No wrong answer. Starvation is the likely cause | P10 held through 37 faults, two of them this trap, and the backups were equal. U1 failed twice, as expected. Two more runs of only this trap passed: 14 traps on two cores, and 15 with 24 busy loops on those cores for 70 s. So the miss itself was not reproduced |
| `-nodes` | 2407 (not logged; its first faults match) | P10: no replica gave its status within 1 s, 30 s after a storm with "trap, rolled back" | The run was slow before any fault: 41 s to its first calm, against 1.2 s in the rerun. A lookup and a size query succeeded 8 s after the complaint, so the cluster was serving. But one node failed to reach the replicas seven times, until a time limit ended the run with no verdict. Likely starvation; the log does not show a full recovery, and the final judging never ran | 0 promises broken: 39,163 acknowledged writes and 684,748 deliveries, with the same trap in its first storm |
| `-shards -features` | 2401 | P9 twice, and "feeds recover", with one feed server cut off. Also P7, in the Debezium sink alone | The checker itself was slow: its step with a fault of 9 s took 51 s. Its standing subscribers then caught up with a fresh timestamp. What failed next was a status call of 1 s, which no feed server answered, the uncut ones included. The replicas' backups were equal. Likely starvation; the log does not show every feed server recovering. P7 is put down to the checker's reading of Debezium's deletes, and did not show with that patched | P9 and "feeds recover" held: newcomers waited 0.5 s, and the worst lag was 1.0 s. **The run failed another check once:** a gRPC subscriber got `INTERNAL`, "unexpected EOF", about a second after a feed server went. That is the symptom of the open FR3: values of 96 KiB go in parts, and this run expires subscribers on purpose. That this one had expired was not recorded. 1,957,421 deliveries had no wrong answer. Not repeated |
| Feeds under `-race`, old and new servers mixed | None (random) | Subscribers were still behind 25 s after the faults | No log was kept, so it cannot be traced, and a wrong answer in it cannot be ruled out | Passed, with no race in the test's process (the SDK); the servers were built without `-race`. 435,547 changes were judged. It took 14.7 s of the 25 allowed to catch up, so a busy machine could well use the rest |
| `-wide`, upgrading from v0.8.0 (the review of a change to the checker) | 233 | "Replicas agree": the two releases cut one backup into different blocks | The checker is wrong, but the proposed change is **less strict**. It accepts a wrong magic, version or checksum, a missing or early end block and a moved end of the header, also between replicas of one release, and panics on an empty backup. A stricter one refuses all of those, and ignores only the payload's cuts, only for the old replica | Unchanged checker: fails at the first comparison (1,924,418 and 1,924,410 bytes, with equal contents). Stricter change: 0 promises broken, with 9 sets of backups. It has had no second reader yet |

In the same hours, on the builds that had been changed for speed, models acting as testers ran the checker with `-members`, `-shards -features`, `-shards -held`, `-shards -shifty`, and `-nodes -gateways 2` with and without TLS. Those broke no promise, and runs with `-splits` and `-hot` only the dropped one.
