# FR3: a paused gRPC subscriber ended the others on its connection

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** Subscribers paused inside values of 8 MiB until the log had dropped those. When they read on, the connection was closed, and with it a subscriber that had kept up.

**Cause.** The session went on in the stores' history, which is in key order and so began with another change. The proxy took that for a refusal of its own server, and no refusal can be sent inside a message.

**Fix.** The proxy opens its stream again, and gets the rest of the value from a feed of that one key, as it already did when another server was lost. The retry in `TestOverlappingProxiesRepeatNothing` (KF43) had already been taken out.

A final refusal inside a long value, such as expiry, now ends only its own stream. A Go client sees that as `INTERNAL`, and learns the cause when it subscribes again.

A server that is full now waits for memory inside a long value (`TestAFullServerFinishesTheLongValuesThatItHasBegun`).

**Left.** One that gives way still closes the connection, but it is ending every stream on that anyway. So does one that is cut off, and sends a subscriber away inside a long value.
Expiry there stays `INTERNAL`: the message's length has been sent, a gRPC client reports a short message before any status, and padding would be a wrong value.
Resetting only the stream would spare the connection, but gRPC gives a handler no way to choose a code that clients retry. Keeping every begun value whole has no bound. `go run ./test/known FR3` shows the expiry.

**Cost.** The subscriber is sent again what followed its last resolved timestamp.

**Tests.** `TestAStreamThatExpiresInALongValueEndsAlone` and `TestStreamsThatPauseInLongValuesOutlastTheLog`. The second replaces a test that expected the closed connection.

**Why the rest stays.** Hosted streams now [put a long value in a file](../delivery/waiting-holds-nothing.md) before they begin its message, and so never fail inside one. The same was weighed for `Subscribe`, and not built.
Those streams are 128, and these up to 20,000, so each stalled in a value of its own they would need 160 GB. With any smaller bound, a server must either make others wait for the stalled ones, or give up a value that it has begun, which is this bug.
A subscriber that subscribes again, as it does after any broken stream, is told that it has expired.
