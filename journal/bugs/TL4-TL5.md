# TL4, TL5: callers that a store would not serve took its memory and its descriptors

**Found by** a model acting as a tester of the fixes. They are the mistakes of [MA1](MA1.md) and [LI3](LI3.md), at a store's port.

**How it showed.** 64 connections with a reader's certificate each sent 15 MiB of a hello, and took a node from 28 to 1,082 MiB. Under a limit of 1,024 open files, 1,100 silent connections stopped its writes.

**Cause.** A whole frame was buffered before the caller's role was looked at. Any role left the lobby, and a store's lobby had no bound on descriptors.

**Fix.** The hello is read first, by itself, and only if it is as short as one. A caller that is denied goes back to the lobby. The stores of a process share one, which has half of its connections.

**Tests.** `TestACallerThatIsDeniedHasNothingLongRead`, `TestStrangersLeaveANodeItsDescriptors`.
