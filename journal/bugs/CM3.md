# CM3: a move that needs over a minute cannot end, or be undone

**Found by** a model acting as tester.

**How it shows.** One key of 1 MiB is written 120 times, and its region is moved over 20 Mbit/s. After 100 s nobody serves it.

**Cause.** examples/node/handover.go releases the region first, gives each try a minute, and starts each from nothing.

**Fix.** A try ends only after 10 s of silence (`storehttp.Call`). The taker keeps what has arrived of a parcel, and the next try sends only the rest, if a digest shows that it begins with the same bytes.

**Cost.** One more request for each move. A parcel that was cut short or refused stays in the taker's memory for up to ten minutes. The keys are still unserved while they travel, for 68 s in this case.

**Tests.** `TestACallMayTakeAnyTime`, in sdk/storehttp, and `TestARegionArrivesThoughNoConnectionCarriesAllOfIt`, in test/.
