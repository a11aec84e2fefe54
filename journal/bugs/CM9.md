# CM9: a frozen giver keeps its taker from stopping

**Found by** a model acting as tester.

**How it shows.** A node is sent SIGTERM while a region arrives from a frozen one. After 90 s it still runs, with its HTTP port closed.

**Cause.** examples/node calls `Shutdown` with no deadline, and reads from a peer with none.

**Fix.** A node that stops gives its answers a second to leave, and then closes every connection. Both example stores also give up on a request's body after 10 s without a byte.

**Cost.** None.

**Tests.** `TestANodeStopsWhileARegionIsArriving`, in test/, and `TestAHandlerGivesUpOnSilence`, in sdk/storehttp.
