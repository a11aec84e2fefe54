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
- A gRPC message is sent in parts in the same way. gRPC holds what it is given until that is written, so the port gives it one send buffer at a time,
  through the `Write` of its transport stream. That is not gRPC's public interface: a server tries it when it starts, and refuses to run without it.
  So the two shares that gRPC streams waited for are gone, and no stream is cut off for stalling.
- A page counts as used only when something is taken from it, and by the parts of a long value only at a pace that takes it all in a second.
- Scans with a long change join the queue for pages one at a time.

With more slow readers of long values than memory holds, a value may be read from the disk or its store several times. A block that is no longer charged
lives until a collection in which nobody takes a part of it.

A long value is now copied once for each gRPC subscriber. A stream that must end within a message has its connection closed, since clients take a call that ends there for a fault of the protocol.

## Tests

`TestASlowLinkKeepsNoLongValueFromOthers`, `TestStreamsThatStallInALongValueHoldNoPages`, `TestSlowLinksTakeTurnsWithThePages` and `TestStreamsThatPauseInLongValuesOutlastTheLog`.
`TestThoseWhoStallOnDifferentLargeValuesGiveWay` requires that the values leave the heap, and that both kinds of subscriber then find them again.

## What failed

The first version had only the weak pointer. A subscriber that stalled in a value until the log had dropped it then had to reconnect,
even with memory to spare, which `TestStalledSubscribersHoldUpNobodyAndMissNothing` showed.

The first fix left gRPC streams waiting for each other, in the belief that only closing a connection frees a queued message. That holds only of a message that is queued whole.
