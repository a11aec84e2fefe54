# Keys in a gap were neither guarded nor made anew

## Found by

A model acting as a tester.

## How it showed

A store was down during a reset or a restore, so its keys were a gap. It could be removed without `--give-up-keys`, and with that flag nothing filled the gap.

## Cause

No regions in the map was taken for nothing held. The planner passed over gaps, and an order needed a region.

## Fix and cost

A removal is refused while the store may hold keys of a gap or of an unconfirmed region. After a give-up those are made anew, once every remaining store has answered a roll call.
So a store that is down holds that up, and one that cannot answer delays it by 30 s. [placement.md](../placement/placement.md#destroying-only-on-a-record) has the options.

## Test

`TestADownStoreIsRemovedOnlyIfTheMapShowsItsKeysElsewhere`, `TestALiveStoreIsNotTakenForEmptyUntilItHasAnswered`, `TestKeysThatTheMapCannotPlaceAreMadeAnewOnceGivenUpAndAllHaveAnswered`,
`TestKeysThatAStoreStillHasAreNotMadeAnew`, `TestAGapThatWasGivenUpIsFilled`.

## What failed

The first design had one roll call for each give-up. A gap that a live store left later, for a moment in mid-split, would then have been filled with an empty region.
