# An open write elsewhere stopped an import after its two servers restarted

## Who found it

Models acting as testers, twice.

## How it showed

A shard's holder and standby restarted while a write was open on one of its keys. A subscriber to other keys, at a third server, stood still for 8 s.
While a fourth server kept coming and going, it never went on.

## Cause

A server refused every import until all that it captures had caught up, or 8 s had passed since the last layout. Each such refusal renewed the importer's patience.

## The fix, and its cost

Once both have refused, the importer asks again with `last_resort`. A server that is still catching up then serves the shard as it stands, which it already did for
a subscriber of its own. The import then waits only for its own keys. A server of the last release ignores the field, and refuses as before.

**Not cured:** a server does this only if the layout that it imports by names it for those keys, since otherwise its own subscribers would lose the old servers in the middle of a handover.
So a newly started server, which goes by the newest layout, can still wait for keys that are moving between two others.

## Tests

`TestAnImportGoesOnWhileBothItsServersCatchUpWithOtherKeys`.

## What failed

Dropped on paper: letting the importer's patience run out. Whenever catching up takes over a second, as at the start of a large cluster, every server with a wide subscriber would capture every shard.
