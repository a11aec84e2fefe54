# KC21: a connected store with too high a rank holds up its keys

**Found by** random histories ([ranks](../capture/ranks.md)). **Open:** `go run ./test/known KC21` shows it.

A store that offers keys at a higher rank than the map's may be an heir whose report is late, and need not tick in order to commit. Following the map past it is how [FR2](FR2.md) lost writes.
So the keys wait, and `quarry lag` names the store. One whose process is frozen loses its connection within seconds, and then holds nothing up.

**No fix is possible.** Store 1 offers keys at term 9, and does not tick. The map names store 2, at term 2, which ticks.

1. Store 1 has hung with a wrong term, and store 2 has taken over. Feeds should advance.
2. Store 1 is the heir and is committing, but its report and its events are late. Store 2 ticks on wrongly. Feeds must wait.

A feed server has been sent the same in both, and only waiting is safe.

**A tester broke this argument in part.** Feeds also wait for a rival that ticks and writes nothing, though its ticks show that it is safe to go on.

That fix was designed, and not built: follow the map's store as far as the rival's last empty answer. It misses no write, but there are two histories again, in both of which store 1 ticks and writes nothing.

1. Store 1 has a wrong term, and store 2 is the leader and commits. Feeds should deliver that.
2. Store 1 is an idle heir. Store 2 is deposed, and saves writes that the region will never have. Feeds would deliver changes that were not committed.

So keys wait while the map and the ranks disagree, as `TestKeysWaitWhileAnotherStoreOutranksTheOneThatTheMapNames` requires.
