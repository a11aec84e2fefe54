# A tool stopped a healthy store

## Found by

A model acting as a tester.

## How it showed

A tool listed a store, changed a label, called `RegisterStore` and took a timestamp. The store's process was fenced.

## Cause

Those are the calls by which a new process takes a store over.

## Fix and cost

A record from a list has a position, which the client now sends. Whoever registers one fences nobody at once, and gets no timestamp while the owner is live. A store that restarts
from its own listed record waits up to 3 s. A caller that builds the record itself, or uses an older Go client, cannot be told from a successor, and is still taken for one.

## Test

`TestACopyOfAListedRecordFencesNoLiveStore`.
