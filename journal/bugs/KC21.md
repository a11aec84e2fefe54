# KC21: a connected store with too high a rank holds up its keys

**Found by** random histories ([ranks](../ranks.md)). **Open:** `go run ./test/known KC21` shows it.

A store that offers keys at a higher rank than the map's may be an heir whose report is late, and need not tick in order to commit. Following the map past it is how [FR2](FR2.md) lost writes.
So the keys wait, and `quarry lag` names the store. One whose process is frozen loses its connection within seconds, and then holds nothing up.
