# KC44, KF51: tests that could still fail on a busy machine

**Found by** a model that read the project's records. Runs were under `-race`.

None of these failed, so they are unchanged. One run each proves little.

| Test | Ran on |
|---|---|
| `TestFloodOfReportsDrainsUnderOneLeader`, `TestTheLongestMessageIsSavedBesideOtherWrites` | One core, beside two spinning processes and other tests |
| `TestASplitIsAnsweredThoughAPingBehindItIsLate`, twice | One core, beside four. One run took 99 s, of two waits of a minute |
| `TestEveryKindOfSubscriberUnderEveryFeedEvent`, `TestTroubleStaysInItsOwnRange` | Two cores, beside four |

`TestGatewayFeeds` is [KF42](KF42.md). The dashboard's checks, and the planted bugs of `TestNodeConforms`, were not run.
