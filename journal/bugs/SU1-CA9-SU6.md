# Slow subscribers kept the memory for long values and pages from everybody else

## Who found it

Models acting as testers, one of subscribers and one of capture.

## How it showed

Eight Go subscribers on slow links, each taking a value of 8 MiB, stopped a fast one's values and resolved timestamps for seconds,
or for as long as they had more to take (SU1, CA9). Forty gRPC subscribers that did not read kept a Go subscriber
from 8 bytes of contents for 6 to 19 s (SU6).

## Cause

Memory was taken back only from a holder that had not used it for 150 ms. Each part sent over a slow link was a use. So was each
look at its page by a reader that was itself waiting for room, and took nothing.

## The fix, and its cost

- A part for the Go client or a peer is copied from its block, so it needs no room. The sender has a weak pointer to the block, and a pin
  only from spare memory, which anyone may take at once. If the block goes, the session finds the change again, as it did after an eviction.
- A page counts as used only when something is taken from it, and by the parts of a long value only for its first second.
- A gRPC stream whose page was dropped while it waited books room before it has the page read again.
- Scans with a long change join the queue for pages one at a time.

With more slow readers of long values than memory holds, a value may be read from the disk or its store several times. A block that is no longer charged
lives until a collection in which nobody takes a part of it.

**Not cured:** gRPC streams on slow links still make other gRPC streams wait with their long values. gRPC holds a queued message until
it is written, and only closing the connection frees it. It takes enough of them to fill both shares, the live and the patient one: two at the least `--memory`.
`TestSU1_SlowGRPCSubscribersDelayNoOther` in `test/known` shows it.

## Tests

`TestASlowLinkKeepsNoLongValueFromOthers`, `TestStreamsThatWaitForRoomHoldNoPages` and `TestSlowLinksTakeTurnsWithThePages`.
`TestThoseWhoStallOnDifferentLargeValuesGiveWay` now has gRPC streams press on the memory, since Go subscribers no longer do.

## What failed

The first version had only the weak pointer. A subscriber that stalled in a value until the log had dropped it then had to reconnect,
even with memory to spare, which `TestStalledSubscribersHoldUpNobodyAndMissNothing` showed.
