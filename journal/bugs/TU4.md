# TU4: after one hiccup, long values on a narrow link stop a store's feeds

**Found by** a model acting as a tester of the fix for [TR2](TR2.md). **It is open.** `TestTU4_` in test/known/capture shows it.

**How it shows.** In TR2's case the store's link froze for 1 s while a value was arriving. The feed stood still for 25 to 54 s, and the link carried three times what was written. Values of 64 KiB took 45 s to catch up after a cut of 5 s, where one server took 5 s.

**Likely cause,** from the code and the count of connections. The silence has each server try other relays. A relay's new stream starts at the present, so each follower catches up on a connection of its own,
and the same value crosses the link for every server and relay. Each is then slower than the writes.

**No fix was built.** Followers at one cursor could share a catch-up. Starting the live stream at the first follower's cursor is not enough: the others join only after its first batch, and one that is far behind would delay them all.
