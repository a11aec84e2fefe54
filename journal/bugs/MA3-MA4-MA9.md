# MA3, MA4, MA9: one caller's gRPC calls exhausted a server's memory

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A replica passed 2 GiB through watches with 8 MiB of metadata each (MA3), or through a store's leaked `Report` streams (MA4). Health watches with long names did the same to every kind of server (MA9).

**Cause.** Limits were opted into, handler by handler. Metadata kept gRPC's 16 MiB, a method that was not one of a replica's operations took 16 MiB before any handler saw it, and a writing call was charged to nobody.

**Fix.** `port.Services` serves every method as a stream, so the role and the length are checked before a request is received. The defaults are 64 KiB, 16 KiB of metadata and a fixed window. Open calls that no handler accounts for share a pool, which closes the connection that has most. A replica charges writing calls too, and a writer's allowance shrinks once writers together take as much as readers may, or the leak could spread over many connections.

**Cost.** The limits in docs/api.md. Each gRPC call measures its metadata, and a writing one takes the budget's lock twice more.

**Test.** `TestEveryMethodOfEveryPortIsBounded`, which asks each server for its methods, `TestTheConnectionWhoseCallsTakeMostIsClosed`, `TestAStoresOpenCallsAreChargedToItsConnection`, `TestWritersThatLeakCallsOnManyConnectionsAreBounded`.

**Wrong guesses.** The first version left the role to the stream interceptor, which gRPC skips for a stream with one request and one answer; the test of every method found it. Charging each call for its longest request would close connections when 3,000 subscribers arrive at once.

**Later.** A `Report` stream was charged for itself, and not for an unfinished message of up to 64 KiB. It is now charged for the longest that it has begun, up to that length, which takes the budget's lock only when that grows. `TestAReportStreamIsChargedForAMessageThatItCouldLeaveUnfinished` shows it.
