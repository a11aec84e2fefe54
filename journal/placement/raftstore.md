# A store whose regions are Raft groups

Quarry was built for replicated stores, and had never run under real ones. A rough one in one process worked, but asked each group for a read index at each
tick: 20 million a second at the rated size. It also could not split, merge or restart. [examples/raftstore](../../examples/raftstore) replaces it.

## Confirming leaders

| Option | Cost of a tick | Outcome |
|---|---|---|
| A round of messages for each group | 123 ms of CPU a store, for 10,000 copies of which it leads 3,333 | More than the tick lasts. Measured by keeping leaders awake, since heartbeats are the messages of a read index |
| A lease | Nothing | Not built: answers would rest on clocks |
| Support that stands until it is withdrawn, and a ping to each store | Two messages for each store | Built first, and passed every test. Wrong: a process that has been fenced, and does not know, can answer a ping while its successor votes. No test shows that |
| The same, but each store sends a timestamp of its own | One message for each store | Chosen. Getting the timestamp proves that the sender had not been fenced |

The price is that a store promises its peers' last timestamps and not its own, so resolved timestamps arrive about 120 ms old. A read also costs its region's peers a timestamp each, shared by all that wait.

Followers need no timer either: a leader resigns on the same ordered link, and a link that fails wakes its groups. If 600 stores all share regions, they send
3.6 million beats a second, 6,000 each, against 80 million messages for read indexes. That size has not been run.

## Old and empty disks

The first idea was to ask the peers at each start. But the one peer that saw an acknowledgement may be down, so every restart would wait for every dead store.
Stores with claims already give the replicas marks, so replicated ones now may too. A store then knows by itself, and at once. It needs the replicas for each write's timestamp anyway.

| Three alternate runs | One writer, p50 | 128 writers, writes a second |
|---|---|---|
| With a mark after each sync | 3.3, 2.8, 4.3 ms | 7,600, 7,600, 6,400 |
| Without | 2.4, 3.1, 2.8 ms | 11,400, 10,800, 11,800 |

So marks cost this store a third of its writes, because its one loop waits for each. A store that overlaps its turns should lose only latency. That was not tried.

## What it costs

Three stores, a replica, a feed server and the load shared 8 cores of a busy virtual machine, without TLS. Values had 100 bytes, and went over HTTP. Rows without a range are one run.

| | 12 regions | 10,002 regions |
|---|---|---|
| An idle store, with its chores | 3.4 ms of CPU a tick | 2.9 to 3.5 ms |
| Its memory | 32 MiB | 96 to 110 MiB |
| 128 writers | 8,900 a second, p99 26 ms | 4,700 a second, p99 51 ms; 1,700 if no group sleeps |
| CPU for a write, on all three stores | 0.39 ms | 0.79 ms |
| One reader, p50; 128 readers | 1.3 ms; 29,000 a second | |

A lone write is a timestamp, a sync, a mark and a round trip between stores, in a row. Under load the loop is a quarter of a store's CPU, and most of the rest is HTTP and wake-ups.
The example is kept plain, and is far from the hardware's limit.

On nine stores, a killed leader's writes stopped for 0.5 and 1.4 s, and a frozen one's for 2.0 s twice. A region of 61 MiB got a new peer in 1.2 s, and no write waited over 76 ms.

## Merges and deleted copies

A region keeps its first key for life. That one rule says when a snapshot may replace other copies, and when a copy belongs to a region that has been merged away.
A merge waits until every copy of the right region is frozen, so no log has to be carried inside another, and it cannot finish while a peer is down.

## What went wrong

- A peer that was leaving a joint configuration won an election, committed its own removal and resigned. Its last append followed the resignation, and its followers slept on with no leader. Sleep turns any message that is out of order into a stall.
- etcd's raft applies a change of peers when it learns of the commit, which only a leader tells it. If that dies, the longest log can be with a store that believes it has no vote. Candidates now pass that commit on. This was found by reading.
- An acknowledged write was lost after a restore. A store that was newer than the backup had lost its disk, and its empty folder was refused only while the cluster was closed. Started again afterwards, it elected a peer that lacked the write.
  Groups with no copy must still vote, since a peer can skip a split, and new stores must still join a restored cluster. So each region records the cluster in which each member joined.
- Roles that change all the time showed a race in the replicas: applying compared an order with roles that a pooled reader had only lent.

A follower that skips a split by a snapshot has no copy of the other pieces until their own snapshots arrive. They are reported as lagging meanwhile.
