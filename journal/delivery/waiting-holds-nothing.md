# Whoever waits holds nothing that another needs

**Problem.** Six bugs had one cause. Memory that all subscribers share was held across a wait for a store or a socket, and each pool chose its victim by a timer.
A dead store then stopped subscribers to live ones, for a minute ([JF3, JD1](../bugs/JF3.md)) or for good ([JD3](../bugs/JD3.md)), and a crowd could deadlock with no fault at all ([JF7](../bugs/JF7.md)).

**Rule.** Nobody waits for shared memory. Whoever needs some gets all of it at once, or does without, or takes it from one that stands still and can ask again.

## Long values of hosted streams

A stream over HTTP, or over gRPC with previous values, holds a long value while its store is asked for the previous one, and while its consumer reads.

| Option | Why not |
|---|---|
| Drop the value before asking, and read it again | The wait for the socket is left, and with it both timers and [HC3](../bugs/HC3.md) |
| Pass the parts straight through | A JSON line must know whether the whole value is text before it begins, and has two values |
| Map a file into memory | No encoder would change. But the pages count as the process's, and a failing disk is a crash |
| Encode into a file, under a short turn | A stalled consumer costs 32 MiB of writing before it stalls, and the others wait for that |
| **Memory if it is free, and otherwise a file, encoded piece by piece** | Chosen. Only this was built |

A ticket of 24 bytes stands for the value, so the code between is unchanged. It begins with a secret of the stream's, or a stored value could pass for one.
A first sketch found values by key and timestamp, where a repeated change could have been given an empty value after the first was freed.
The files are in the data folder, of whose disk the log leaves half free. They have no names, and each block has a checksum.

`stallPatience`, `longPatience`, the queue and the goroutine that looked for victims are gone.

| One run each, on four shared cores | Before | After |
|---|---|---|
| 300 KiB from a live store, beside eight consumers of a dead one | 58 s | 8 ms |
| 8 MiB beside 100 stalled consumers, to its first byte | 39 s | under 1.4 s, with the start of the cluster |

## Questions about previous values

| Option | Why not |
|---|---|
| Questions short enough for each subscriber's own memory | 300 changes for each round trip |
| Cut a waiting question down to its first change | Those still take 18 KiB each, times 64 ranges |
| End questions by a timer | Their subscribers come back with the same ones |
| **A pool of their own, in which a newcomer ends the question that has longest sent nothing** | Chosen. It covers dead stores, hung reads, stalled readers and future timestamps alike |

A client whose question is ended or refused asks about a quarter as many changes, after a pause. So a crowd on a hung store shrinks to a few bytes each.
A holder cannot end the questions of one that has less, or a tenant that floods would end every slow read of the others.
The question is ended on the newcomer's goroutine, since its own may be stuck in a socket. The pool is three quarters of what long values had.

## A dead store within a feed

The server may now leave out the changes whose store has failed, or has not resolved them. It decides that as it does for history behind a stuck key, so a slow store is still waited for.
The client sets those changes aside with all later ones to their keys, and holds its resolved timestamp before the oldest ([KN17](../bugs/KN17.md)).
It keeps one question about the oldest open, which is short and makes retention wait. It asks about them all after pauses that double up to 5 s, since they may be of two stores.
At first one question did both jobs in turn, which let feeds [expire](../bugs/GF1.md) and [wait](../bugs/GF2.md).

A server that gathers for another drops the permission, since a long answer that is begun again must be the same one.

## Costs

At 20,000 writes a second (`bench/feeds/previous-values.json`, cut down for four shared cores), in turn, the delivery p99 with previous values was 246, 264 and 231 ms before, and 233, 247 and 236 after. The others' was 25 to 28 ms in all six.

- Long values beyond 32 MiB in all, at the default memory, go through the disk: at most 32 MiB for each of 128 streams. If that fails too, the stream breaks off, and the server's log or the gRPC status says why.
- A hosted stream with many ranges starts with less credit for each, so its first bursts take a few more round trips.
- A store that has frozen, and not died, delays each question that has new keys of its by about 5 s.
