# SU3: over-long requests took a feed server past its memory

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** 100 gRPC calls with labels of 15 MiB took a server with `--memory 512MiB` to over 2 GiB. A Go client's connection could hold 16 MiB against a charge of 48 KiB.

**Cause.** A request was received whole before anything was charged or checked.

**Fix.** Over gRPC, the port charges a request before it is received ([MA3](MA3-MA4-MA9.md)). A frame of over 8 KiB is charged to the subscribers' memory before it is received, or passed over and refused. Neither gets a shorter limit, because contents go on from a key of the store's, which can be longer than a region's.
The first fix left `Subscribe` at the port's default of 64 KiB, and so refused such a key; a model found that in review.

**Cost.** None for usual requests.

**Test.** `TestEveryMethodOfEveryPortIsBounded`, `TestALongRequestIsReceivedOnlyWhileThereIsMemoryForIt`, `TestContentsGoOnOverGRPCFromAKeyLongerThanARegions`.
