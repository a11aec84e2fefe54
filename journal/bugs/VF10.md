# VF10: a request that kept getting 429 was never shortened

**Found by** a model acting as a tester, on the programs of cdbbc799. It is [CN3](CN3.md) by another road.

**How it showed.** A webhook took 200 KB a second, in bursts of 300 KB. The sink sent it one request of 998 KB for all of 90 s.

**Cause.** 429 was taken always to mean a limit on requests.

**Fix.** A length that has been refused for 30 s takes turns with ever shorter ones, until it passes.

| Rule | Share of a limit on requests | Of one on bytes |
|---|---|---|
| Take turns from the first 429 | 35 to 47% | 88 to 92% |
| Halve after 22 s of refusals | 76 to 79% | 58 to 60%, and too slow for the first case |
| Take turns after 30 s | 77 to 80% | 85 to 87% |

**Cost.** A webhook that takes under one request in 30 s gets some short ones.

**Test.** `TestAWebhookWithARateLimitIsKeptNearIt`, on a simulated clock.
