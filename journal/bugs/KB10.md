# A tool stopped a healthy store

## Found by

A model acting as a tester.

## How it showed

A tool listed a store, changed a label, called `RegisterStore` and took a timestamp. The store's process was fenced.

## Cause

Those are the calls by which a new process takes a store over.

## Fix and cost

A record from a list has a position, which the client now sends. Whoever registers one fences nobody at once, and gets no timestamp while the owner is live. A store that restarts
from its own listed record waits up to 3 s.

A caller with an `admin` certificate is treated alike, whatever record it builds, for as long as the owner takes timestamps or calls `RunStore`. Reports of regions do not count there: they name
no session, and a store that runs with such a certificate would wait for itself. That store now waits up to 3 s for its first timestamp after a restart, and cannot fence a live predecessor.

## What no fix can cover

Without TLS, or with the store's own certificate, a tool that builds the record sends the very bytes that the store's next process sends. The manual promises that such a process fences a
live predecessor, which a floating address needs. No rule can answer one request in two ways. Asking the address who is there does not help, since a store may register before it listens, and need serve no feed.

## Test

`TestACopyOfAListedRecordFencesNoLiveStore`, `TestAnAdministratorWaitsForTheOwnerButNotForItsOwnReports`, `TestAnAdministratorsToolFencesNoLiveStore`.
