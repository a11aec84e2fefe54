# BR6: a restore long ago turned the stores' upgrade into an outage

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** v0.5.0 had restored a cluster, and later given up a store. After the replicas' upgrade, each node that restarted served nothing until all were upgraded and surveyed.

**Cause.** The conversion took any restore with any store that was given up to mean that the map may have forgotten that store's keys. Nothing ended that.

**Fix.** On the way to version 7 it first reads the map. If each key has been reported since the restore by a store that is up, the map keeps older copies out by itself. As before, each store must also have accounted for its copies.

**Cost.** One scan of the map at the upgrade, in a cluster that was ever restored. Applying waits for it.

**Test.** `TestAnUpgradeKeepsNoDoubtOfARestoreThatIsOver`.

**Left.** The wait remains if v0.6.0 did the conversion, or if a reset had taken regions from the store that was given up. It ends with the survey. `test/known/placement` shows the first.
The table of version 6 has one flag for resets and restores alike, so it no longer says which of them this was. To read the map again at version 7 was not tried.
By reading, it would not be safe: after a reset, the map's report of a key may itself come from an old copy.

## Closed in v0.8.0

The stores of v0.5.0 are now all stopped, upgraded and surveyed at once, and no store consults the map's past. [Refusing older programs](../operating/older-programs.md) has the rule and its tests, which replace any known case named above.
