# History is merged from the stores, without the map

**Problem.** Under TLS, subscribers to every key stood still for 18 and 28 s as they connected to a map of 2 million regions. Under 200,000 writes a second, one that was behind fell further behind.

## The stall

30a1359 ran `rated-ticked --secure` for 25 s on 14 cores, with six feed servers, one replica, a sixth of the heartbeats and no routers. In two runs of three, subscribers stood still for 23 and 24 s, in one of them
nearly all. Stores yielded under 1 KiB of history, and a scan of the whole map took 13 s. That fits this cause: a subscriber that arrived a moment behind its server's imports needed a window of history, however
empty, and each window paged through the map at the pace that replicas allow a scan. It was not seen directly, since the one run whose goroutines were sampled did not stall.

A server's [log](feed-log.md) now begins when its capture does, so such a subscriber needs no history. **The same run still stalls, and worse:** with no history read, 656 of 3,000 subscribers never drained,
and their clients said that the replica had not answered. A dump of one load process had 6,500 goroutines in the queue to read the TLS folder, and 775 subscribers waiting for the list of feed servers.
Handshakes now share that read, but in one run 663 subscribers still never drained. So the queue was not the whole cause, and [the rest was found later](feed-merging.md#a-crowd-that-never-got-in). Each subscriber now dials every server, on cores that are nearly full.

## Reading

The reader asked the map for up to 16,384 regions, named each to its store, and waited for all of them before the next page. One region that had moved threw the page away, and the read began again with 128.

Now each store is asked for all that it has of the range, and the answers are merged. The frontier says whose answer counts for each key, so the past is trusted just as far as the present, and the surveys
of gaps in the map are gone. Keys that no answer has are read by themselves, while the other answers stay. The stores' protocol and `Storage` are unchanged.

`BenchmarkHistory`: seconds for 500,000 regions on 600 stores, with both ends on two busy cores and a map that costs nothing.

| Changes in each region | 0 | 1 | 16 |
|---|---|---|---|
| Before | 2.8, 1.8, 1.9 | 4.9, 2.9, 2.9 | 28, 17, 20 |
| Merged, beside the first run | 1.4 | 1.5 | 14.6 |
| And a store lists only the parts that will fit, and keeps its buffers | 1.1, 0.9, 0.9 | 1.4, 0.9, 1.1 | 8.4, 6.6, 6.0 |

**A window still costs a call of `Storage` for each region.** Two ways round that were dropped on paper:

| Way | Why not |
|---|---|
| One call across all of a store's regions | A `Storage` need not answer for keys that its store lacks. One that is ordered by key visits every key all the same |
| The library remembers which keys changed when | About 40 bytes a write, for the retention window, and lost with each restart or move |

## Windows

So the regions' cost is spread instead. A window was halved whenever it had given 64 MiB, down to a second, which took 7 s to read. Now it is halved only if the stores would still give it four times as fast as it was written.
One that was slower doubles the next, for as long as doubling gains a fifth. Without that last condition, stores that are only short of bandwidth would get one endless window, and retention could pass its start.

One server, 2 million regions, 200,000 writes a second, and a subscriber to every key that starts 40 s back, about 30 s before the log. Single runs on a loaded machine, with stores that compute their history:

| | Result | Passes over the regions |
|---|---|---|
| 30a1359 | 75 s behind after 40 s | 7, for 5 s of history |
| Now | Caught up in 37 s | 7, for all of it |
| Windows that grow up to eightfold at once | Caught up in 26 s | 7. It saved no pass, so the gain is put down to the machine, and it was dropped |

## The first window

It was as long as the backlog, and was halved only once it had given 64 MiB. The outside checker's sinks were killed every 4 s, two minutes behind 7 MB/s of writes. Each life got the same first keys again, and 86% of what they were sent were repeats.

| Option | Result |
|---|---|
| Begin with a second, and double | Not built. Every short history would cost a pass over the regions for each doubling |
| Cut the first window once it has given a sixteenth of the usual | With little memory, a crowd that rewinds read the stores 1.5 times, and failed its test |
| Cut it to a second once it has given 4 MiB | A minute of light history on a map that takes 3 s to visit cost 8 passes |
| **The same, but no shorter than the stores can give at eight times the pace of writing** | Ships. That case costs 3 passes at most, where it cost one. A reader that is restarted after each 16 MiB now catches up |
