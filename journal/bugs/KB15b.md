# KB15b: open health and reflection calls got past the read budget

**Found by** the model that [put them in the budget](KB15.md), by reading.

**How it showed.** With no share to be had, four calls on one connection were all answered after one second. Its effect on heartbeats was never measured.

**Cause.** Such a call is never refused, and each had a patience of its own.

**Fix.** A connection's calls wait one after another, so it gains at most one answer a second.

**Cost.** A probe that shares its connection with a flood waits behind it.

**Test.** `TestOpenCallsGetPastAnEmptyBudgetOnlyOneAtATime`.

## Thousands of connections still gained one each

And gateways and feed servers had no limit at all.

**Fix.** On every server, such requests that get no turn from a budget share 1,000 spare turns a second, over gRPC and HTTP. A connection's first needs none, so a probe that dials anew waits for no crowd.

**Cost.** A prober or scraper that keeps its connection waits a second for each 1,000 connections that flood.

**Test.** `TestHealthChecksThatNoBudgetPaysForShareOneRate`. On real processes, in one run each, 500 and then 5,000 connections asked back to back:

| Server | Answers a second | Peak resident memory | A new probe |
|---|---|---|---|
| Gateway, gRPC | 1,000; 1,000 | 125; 314 MiB | 3; 1 ms |
| Gateway, HTTP | 1,000; 1,000 | 88; 241 MiB | 1; 1 ms |
| Idle replica, gRPC, with its whole budget | 10,300; 7,500 | 165; 501 MiB | 29 ms; 3.4 s |

Memory grows with the connections, which have their own limit.
