# KF33: a reader of a long value waits for most of a crowd

**Found by** a model reading the project's records. **Still open, and nothing has been tried beyond [the present rule](../capture/long-frames.md#the-rule).**

**Cause.** Memory for frames from stores is bounded. A frame of over 5 MiB cannot pass the queue for it, and turns go to the oldest waiter and the newest quick one. So one that comes in the middle of a crowd of such frames is served late.
Any other order makes another of them last.

**Case.** `go run ./test/known KF33`. A reader in the middle of 40 waited for 19 of them.
