# MA10: one store on a slow link stopped others' heartbeats

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A store sent 900 KiB on each of 256 streams over a link of 4 MiB a second. Another's batch of 136 KiB waited 15 s.

**Cause.** All stores queued for one room of 32 MiB, which a batch keeps while its link carries it.

**Fix.** A batch first takes of its connection's share, and then of the share of its host and certificate. The store's ID will not do: it is in the body, and without TLS nothing else tells it.

**Cost.** A batch of over 64 KiB takes three semaphores in place of one. Stores on one host with one certificate, or none, share 8 MiB.

**Test.** `TestASlowLinkTakesOnlyItsShareOfTheRoom`.

**Left.** Four hosts that each have several slow connections, or two that send 16 MiB, can still fill a room, each batch until it is cut off. `go run ./test/known MA10` shows it.
Charging for bytes as they arrive would mend that, but gRPC grants a whole message at once, and half-read batches could fill the room for good. It was not tried.
