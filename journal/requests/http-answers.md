# What an answer over HTTP costs, and who pays

## The problem

`bench/calls` had 16,384 lookups at 340 ms over HTTP against 41 to 66 over gRPC, a scan's page at 152 against 15, and the map by a watch at 9.3 s against 2.2.

**Most of that is the benchmark's own parsing.** Go's JSON libraries read about 80 MB a second, and a region is 330 bytes of JSON. The rows `http-unparsed/` make the same calls and only count the regions.
The server's part was still too large. It encoded an answer as protobuf, decoded that into messages, and walked those by reflection: nine allocations for each region.

## What ships

`admin/answers.go` writes JSON straight from the encoded answer, by a table made once for each type, into a lent buffer. A replica hands its answers over undecoded. Messages that are built in the process are encoded first, so there is one writer.
For 30 random messages of every type of the API, its bytes were those of the writer that it replaces.

| `BenchmarkAnswer`, on a shared machine | Before | After |
|---|---|---|
| Regions: ns for each byte of protobuf | 52 | 8.5 to 16 |
| Allocations for 500 of them | 4,515 | 1 |
| Stores: ns for each byte | 376 | 38 |
| Allocations for 500 | 15,025 | 5 |

The budget charged 40 ns for each byte, and now charges 15. A list of stores is still dearer than its price, by 2.5 times where it was 9.

Two runs each in turn, with 500,000 regions on four cores of a busy machine, in ms. The gRPC calls did not change, and show the noise.

| Call | gRPC | HTTP, before; after | Unparsed, before; after |
|---|---|---|---|
| 16,384 lookups | 39 to 59 | 282, 367; 314, 319 | 122, 147; 131, 96 |
| A scan's longest page | 11 to 17 | 125, 165; 154, 118 | 35, 41; 27, 23 |
| The map, by a watch | | 1,746, 1,840; 1,788, 1,550 | 1,455, 1,308; 755, 624 |

**So a client that parses with those libraries gains next to nothing.** The gain is the leader's. An unparsed lookup still includes the client's writing its request, and the server's reading it.

## A crowd

Each kind ran for 4 s beside the rated heartbeats and lookups, without feeds, on 24 cores of a shared machine with the logs in memory. Both runs were valid. The 512 clients of lookups retried 10 ms after a refusal, as in [HP1](../bugs/HP1.md), and the other kinds had 200.

| Crowd | Heartbeat p99 of its worst second, ms: c41831a5; after | Answers |
|---|---|---|
| Lookups of 16,384 IDs | 14; 8 | 12; 18 |
| Longest pages of a scan | 11; 9 | 85; 176 |
| Sizes | 9; 8 | 21,000; 22,000 |
| Bodies with a misspelt field | **33**; 8 | 209,000; 46,000 |
| Watches of the whole map | 9; 7 | 134 MiB; 202 |

So HP1's 73 ms was its crowd's own use of the replica's four cores. The fourth row is a hole that this trial found: [HP2](../bugs/HP2.md).

## Not built

| Option | Why |
|---|---|
| Requests straight from JSON into protobuf | Decoding 16,384 keys takes 28 ms, and is now the largest part of that call on the server. A parser of the plain forms might take 3, but the library would have to stay for every other form and for the errors |
| `protojson` on the body, without `encoding/json` before it | 26 ms against 28 |
| JSON made within the budget's round | It would be charged exactly, but would lengthen the rounds that light clients share |
