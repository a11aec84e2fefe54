# LF1: `cordon` believed a wrong report about a store that gave no counts

**Found by** reading the fix of [GC2](GC2.md). **Fixed.**

**Cause.** Only a store's own counts, or a leader's word that it is refused, showed that the map was wrong. No store of v0.7.0 gives counts, and a wrong report can name a follower in as many regions as it has.

**The rule.** The command says that a store can be stopped only on that store's own word. While cordoned, a store lists the regions in which it votes, and looks each up. The map must have its ID, epoch, voters and leader.
The word counts only if the check began after the map had come to allow the stop, which a log position shows. A store that is down, or gives no list, is refused, with `--trust-map` as the step that accepts the risk.
Where the map calls the store lagging, the store may be an epoch behind, or hear no leader. At first it could not, and the flag waived nothing for a store that could check. A model acting as a tester then found that a store which was cut off from its peers could never be cordoned.

| Option | Why it lost |
|---|---|
| Counts, as before | They cannot tell one region from another |
| One digest of the store's regions, compared by the command | A busy store's digest and a scan are never of the same moment. It also needs equal sets, where a peer that has yet to get its copy has fewer |
| The store's whole list, kept by the leader | Up to megabytes a second for as long as a cordon lasts, and a call to fetch it |
| Waiting two or three heartbeats for some leader to be refused | 30 s for each cordon, and nothing from a store that never says `Refused` |
| Any check since the cordon began | A cordon can wait minutes for a lagging peer, with true checks all along. A wrong report would then end the wait before the next one |

**Cost.** A cordon takes about two reports longer. A cordoned store looks up its regions once for each report. A script that reboots stores of v0.7.0 needs `--trust-map`. `storekit.Copy` names its leader, in place of saying whether it has one.

**What is left** is in the fault model: a leader that leaves a lagging peer out of its report, or someone who reports in its name. A follower does not know how far another has come.
The same tester attacked this. A forged report needs a higher counter or term, so the true leader is refused and says so after two heartbeats. But whoever can forge the report can forge that word and the store's check too: anyone without TLS, and with it an administrator, a gateway, or a certificate that covers those stores.

**Tests.** `TestACordonWaitsWhileTheMapDiffersFromTheStore`, `TestACordonTakesNoCheckFromBeforeTheMapAllowedIt`, `TestACordonRefusesAStoreThatCannotCheckTheMap`, and GC2's with the example stores.
