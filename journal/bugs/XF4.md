# XF4: one store's open writes stopped another store's feed

**Found by** a model acting as a tester, with processes, in the fix of [KC26](KC26.md). No release had it.

**How it showed.** One store had just over 128 MiB of writes open. Another had 600 writers of one short key each. A subscriber to the second store alone got none of 14,000 changes in 23 s.

**Cause.** Past one shared limit, every store could add only 32 KiB, or about 270 holds. The store that had taken the room kept it.

**Fix.** Holds are counted by store. A store waits once it takes four times what is left free of 160 MiB, so it always leaves room for those that take less. The counts are taken from the zones, so they cannot drift as regions move.

Two other rules were considered and not built. To refuse only the largest store bounds nothing: each of hundreds could come up to its size. To take its holds away would set its keys back behind what was resolved. A room of 256 MiB, of which a store takes half, is fairer, but is all that a server keeps for capture.

**Cost.** The holds of several stores can take 160 MiB, not 128. A second large store can wait too: at 25 MiB, beside one of 128. About five that fill their shares one after another still leave the rest only 32 KiB each. Past 128 MiB, `Advance` visits the pieces that have holds in each zone that has changed. That was not timed.

**Test.** `TestABusyStoreGoesOnBesideOneWithTooManyOpenWrites`.
