# KC45, KF54, KF55: planted bugs went uncaught

**Found by** models that planted them.

| Bug | Is caught by |
|---|---|
| No wait for a seal's witnesses | Two scenarios and `TestSeedsWithVouchingBesideSealedCopies`, which were there. The patch `vouch-without-witnesses` now keeps that so |
| No barrier before timestamps, with the real window of 40 ms | `TestALeaderThatIsCutOffHandsOutNoTimestamp`, from outside. It asks the moment that the leader is cut off, and needs no election |
| Three gates of orders at version 5 | `orders/oldrules_test.go` |
| `Blank` is never true | `TestAClusterIsBlankUntilItsFirstCommandOfAnyVersion` |
| Five rules of version 7 reach version 6 | `TestUpgradeAppliesOldLogsAsTheLastReleaseDoes`. Its logs ended at version 5, and now go on for 300 entries under version 6. All 100 agree with v0.6.0 |
| Two more, of subscriptions | `version6_test.go` |

## Left

- Of 24 gates of version 7, each forced open, 15 pass the seeded logs and the state's own tests. All but one are of restores, folders and surveys. The tests with processes were not tried against them.
- Three older changes pass too: holding an order in `Deliver` before version 5, `FreeFutureIDs` at every upgrade, and `Blank` without its check of the version. They may change nothing.
- The simulator caught `acknowledge-in-a-minority` in 3 runs of 4, and `keep-a-removed-route` in 4 of 4. The patches go on naming seeded tests. Its other weak verdicts are [as they were](../simulator/misleading-verdicts.md).
