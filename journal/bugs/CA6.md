# CA6: a feed server that could not dial a store never tried another way

**Found by** a model acting as a tester.

**How it showed.** A firewall kept a relay's busy connection to a store and admitted no new one. A region that then moved to that store
stood still on that server for good, while another server's feed went on.

**Cause.** A scan went straight to the store, or else through the relay of its events. If that was the server itself, there was only one way.

**Fix.** When those fail, the scan goes through each other server that has been heard lately, in the store's order of relays.
Any way is safe, since an answer carries its own run and position.

**Cost.** A scan that fails everywhere is tried once for each server. Where dials are dropped in silence, a scan may first wait 3 s for its own.
Remembering the detour was left out: the mesh's one mark is for all stores, and would send scans to servers that are cut off from theirs.

**Test.** `TestAScanGoesThroughAnyServerThatCanDialItsStore` in internal/feed/relay.
