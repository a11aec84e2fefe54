# CM3: a move that needs over a minute cannot end, or be undone

**Found by** a model acting as tester.

**How it shows.** One key of 1 MiB is written 120 times, and its region is moved over 20 Mbit/s. After 100 s nobody serves it.

**Cause.** examples/node/handover.go releases the region first, gives each try a minute, and starts each from nothing.

**Still open: no fix has been tried.**

**Case.** `TestCM3_ASmallRegionWithAHotKeyIsServedAfterAMove`, in test/known/stores.
