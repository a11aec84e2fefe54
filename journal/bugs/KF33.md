# KF33: a reader of a long value waits for most of a crowd

**Found by** a model reading the project's records. **Still open,** under [the present rule](../capture/long-frames.md#the-rule).

**Cause.** Memory for frames from stores is bounded. A frame of over 5 MiB cannot pass the queue for it, and turns go to the oldest waiter and the newest quick one. So one that comes in the middle of a crowd of such frames is served late.
Any other order makes another of them last.

**Case.** `go run ./test/known KF33`. A reader in the middle of 40 waited for 19 of them.

**No order passes the case.** Its 41 readers differ only in when they came, which is all within the time of a few values. Served one after another, they wait for 20 others on average, whatever the order, and the case asks for under 10.
That was tried: with memory for every frame at once, so that nobody queues, the reader waited for 20, 19, 18 and 20 others, against 18, 12, 19 and 19, and the crowd took as long. It waits for its share of the cores and the link, and not for memory.
So only an order that favoured the middle would pass. Nobody there waits for a store or a socket while holding memory, so [that rule](../delivery/waiting-holds-nothing.md) changes nothing. Sending all values in chunks side by side would make every reader last.
