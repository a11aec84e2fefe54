# KB4: many regions take a feed server past `--memory`

**Found by** a model reading the records of [a run](../capture/parallel-frontier.md#the-cases) with 20 million regions on eight servers. Two reached 1.9 GiB, against 1.5, with 7.8 million reported.

**Cause.** There are two. A server keeps a boundary for every region that the stores own in its two shards, with no limit. And shards were placed by the map's regions, which
arrive in key order, so the last shard had all those yet to be reported.

**Fix of the second.** Each renewal gives the number of stretches in the holder's frontier, and their quantiles. While all servers together have over 20,000 more than the map has regions, the leader goes by those.
Two real servers with 60,000 regions and an empty map then took half each. The run with 20 million was not repeated. Shards move only after some seconds, so this shortens a peak and may not lower it.

**Cost.** 64 more keys in each renewal, which stay out of the log, and a visit to each zone.

**Tests.** `TestShardsFollowRegionsThatTheMapHasYetToBeToldOf` and `TestStretchesAreCountedAndCutEvenly`.

**Fix of the first.** The frontier counts its pieces' bytes, and asks for no more keys past a limit. A thirty-second of that is kept for attached keys that split as they move.
A region took 90 bytes once it had a rank, and takes 79 now that a leaf grows by eight entries at a time. `TestRegionBytesAreWhatTheHeapHolds` holds the count to the heap.
A store that has restarted also lists its ranges no faster than they are attached, since those lists were a second copy of the keys.

| Where the memory comes from | Verdict |
|---|---|
| A fixed third of `--memory` | It would cost every server over half its subscribers, though few have so many regions |
| **Half of the log's share, and then the subscribers', 4 MiB at a time** | The log is on disk now. Five million regions leave subscribers about 180 MiB by default |

| When they do not fit | Verdict |
|---|---|
| Exit | The other servers get larger shards, and exit too |
| **Stand still, and say what is needed** | What is attached goes on, and a move of the shards can cure it. Keys that wait past retention's cap expire |

The known case has 600 MB of keys and `--memory 512MiB`, so they cannot fit. The server peaked at 261 and 273 MiB, and `quarry lag` named the cause. Its figure for `--memory` was far too low there, since
it goes by the map's count and that case reports no region. `TestRegionsWaitForMemoryAndSayHowMuch` replaces the case.

**Left.** Scans under way can pass the limit by their answers.

**Keys that move.** Past the limit no scan was made at all, so attached keys stood still at their next move. That saved nothing: a Leave has already cut the piece, and an offer that waits keeps a claim, which is larger.
The limit now holds back only keys that have had no store. What a store lists of those is dropped, and asked for again once there is room. `TestKeysThatAServerHasGoOnHoweverShortOfMemoryItIs`.

**Offers and releases.** Each offer that waited for a scan was kept twice, as a claim and in a lane, and each release cut a piece. Nothing bounded either.

- A store's wanted ranges may now take 8 MiB. Past that they are replaced by one request for a list, as after a gap in its stream, and its offers are not noted until it answers.
- Its claims may take as much. Past that they become [vague](../ownership/vague-claims.md). At first further offers made none, which let a feed pass an heir's writes.
- Pieces may go 64 MiB past their limit, and a store may take as much of that as it leaves. Then its pieces change source only as a whole. At first one store could do that to all.

These runs were made before claims became vague.

| One run each, with `--memory 512MiB` | Peak before, MiB | After |
|---|---|---|
| 20,000 offers of 32 KB, by a store whose reads hang, or work; or as many releases | 709 to 1,012 | At most 406 |
| A million offers of 64 bytes | Not read: another store's feed stood still | At most 386 |

Another store's feed went on in each. Once the store was mended, all feeds were current within 20 s, or after the releases within 40.

**Cost.** A store that has cut its keys past the limit fills the server as too many regions would: keys that it has never attached wait, whichever store has them. Those that it has go on, through splits and moves.

**Tests.** `TestOffersThatWaitTakeBoundedMemoryAndAreAttachedInTheEnd`, `TestKeysThatLeaveInVeryManyRangesTakeBoundedMemory` and `TestAStoreThatFillsMemoryByReleasesStopsNoOtherStoresSplit`.
