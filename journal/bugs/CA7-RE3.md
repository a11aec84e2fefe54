# An open write elsewhere stopped an import after its two servers restarted

## Who found it

Models acting as testers, twice.

## How it showed

A shard's holder and standby restarted while a write was open on one of its keys. A subscriber to other keys, at a third server, stood still for 8 s.
While a fourth server kept coming and going, it never went on.

## Cause

A server refused every import until all that it captures had caught up, or 8 s had passed since the last layout. Each such refusal renewed the importer's patience.

## The fix, and its cost

Once both have refused, the importer asks again with `last_resort`. A server that is still catching up then serves the import from its own capture as it stands,
so the import waits only for its own keys. A server of the last release ignores the field, and refuses as before.

At first the server switched its own subscribers over too. It could do that only where the layout that it imports by names it, or they would have lost the old servers in the middle of a handover.
So a newly started server still waited for keys that were moving between two others. Such an import now has a span of its own, and the server's own subscribers are left as they are.

## Tests

`TestAnImportGoesOnWhileBothItsServersCatchUpWithOtherKeys` and `TestKeysThatAreChangingHandsAreGivenAsALastResort`. The model of [KB14](KB14.md) has such spans.

## What failed

Dropped on paper: letting the importer's patience run out. Whenever catching up takes over a second, as at the start of a large cluster, every server with a wide subscriber would capture every shard.
