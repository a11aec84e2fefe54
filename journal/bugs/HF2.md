# HF2: after a reset, an owner with no counter is refused once (open)

**Found by** a model acting as a tester, with processes. It shows with v0.8.0 too.

**How it shows.** One sound store reports with no counter, and merges or splits a region. The range is reset while two heartbeats of the old region are still in its `Reporter`.
The old region then has the keys, and the owner's next heartbeat is refused. So a lookup gives a wrong route for one more period, or for longer if other resets follow. Nothing is lost.

**Cause.** Announcements pass heartbeats, so the old ones outlast the reset. The second ends the reset's mark on the keys. With no counter, the owner's report is the same as the one that the reset took, and is outdated until it insists.
By reading, any reset also forgets which reports have been refused, so that the owner must begin again.

**Not fixed,** and nothing was built. At its first try, the owner's report cannot be told from a late copy of a wrong report with a higher version, which is what a reset must keep out.
Two things are left to try: a `Reporter` could drop the heartbeats that an announcement has replaced, and a reset could forget only the refusals of its own keys.

**Case.** `go run ./test/known HF2`. With counters, which the [rules for stores](../../docs/store-rules.md#reporting-regions) ask for, it does not happen.
