# A fenced process came back

## Found by

A model acting as a tester.

## How it showed

After 65,536 later fences, a process that had lost one of its two stores got timestamps again, and fenced the true owner.

## Cause

The oldest fence was dropped. The guard for that covered only timestamps, and only a session that no store listed.

## Fix and cost

A fence is kept while any store lists its session. A client says whether it has registered before, and once the table is full such a session is refused if no store lists it.

## Test

`TestAFenceOutlastsOthersThoughAnotherStoreListsItsSession`.
