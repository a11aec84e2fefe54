# MA10: one store on a slow link stopped others' heartbeats

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A store sent 900 KiB on each of 256 streams over a link of 4 MiB a second. Another's batch of 136 KiB waited 15 s.

**Cause.** All stores queued for one room of 32 MiB, which a batch keeps while its link carries it.

**Fix.** A batch first takes of its connection's share, and then of the share of its host and certificate. The store's ID will not do: it is in the body, and without TLS nothing else tells it.

**Cost.** A batch of over 64 KiB takes three semaphores in place of one. Stores on one host with one certificate, or none, share 8 MiB.

**Test.** `TestASlowLinkTakesOnlyItsShareOfTheRoom`.

## Two to four hosts could still fill the room

**Fix.** A batch that finds the room full may take from a spare 16 MiB, but only half of what is left of that. So any number of slow hosts leave room for a batch half as long as their shortest. The main room is still given in order, so the longest are not starved.

**Rejected.** Charging for bytes as they arrive: gRPC grants a whole message at once, and half-read batches could fill the room for good.

**Cost.** 16 MiB more for each of the two rooms. A batch about as long as the slow ones still waits its turn, once 47 MiB of batches of 1 MiB, or two of 16 MiB, are on their way.

**Test.** `TestAnyNumberOfSlowHostsLeaveRoomForAShorterBatch`. On a real replica, in one run each, hosts sent all but the end of a batch:

| Hosts | Batch | Peak resident memory | Answer to one half as long |
|---|---|---|---|
| None | | 53 MiB | 5 ms |
| 47; 470 | 1 MiB | 103; 152 MiB | 7; 7 ms |
| 2; 20 | 16 MiB | 110; 112 MiB | 54; 47 ms |

`go run ./test/known MA10` shows the batch that still waits.

**Why it stays.** The slow hosts have been charged before their batches were read, and the memory holds bytes that they did send. With any bound, enough of them fill it, so a larger room only moves the edge. To let the next batch in, one must cut them off, which the server does after 2 s and a second for each MiB, or keep their bytes on disk. That was weighed and not built: it would write beside the log, gateways have no folder, and gRPC takes a message whole.

A disk would not end it either. A split must be held whole until its last byte, and any number of hosts can stop just short of that. So whatever holds them has a bound that enough of them fill, unless they are cut off.
