# Reports that share a message, an entry or a queue

Sharing is what makes reports cheap, and each thing shared was a way for one report to harm another.
Every case below is a test. The options that lost were argued, not built.

## A retry lost sizes

The reporter kept only each region's newest report during a retry. That assumed that the newest says
all that the others did. It does not if it is unmeasured, or if the map is about to refuse it. Five
such histories all lost the size.

| Option | Verdict |
|---|---|
| Copy the older size into the unmeasured report | Wrong if a report between the two was saved from another message: the old size would replace it |
| Never coalesce | An outage of 13 minutes fills the reporter of a store with 3,300 regions and a 10 s period, and all of it is then sent |
| **Keep the newest, and the newest measured, of each ID, epoch and leader** | Chosen. Every report sent is one that the store made. If the newest is invalid, those that it replaced are sent |

We took coalescing for the only cause. But a size was also lost with no fault at all: a short
heartbeat was answered *send in full*, an unmeasured announcement behind it was saved, and the
heartbeat came back outdated. So an unmeasured report now waits for measured ones of its region in
flight, and one that shares its message goes in full. A message with no unmeasured report pays one
pass over its flags.

## The longest message

A log entry holds 16 MiB less 1 KiB, because it must fit in a frame that a released replica accepts.

| Option | Verdict |
|---|---|
| Raise the frame limit between replicas | Works only once every replica is upgraded |
| Spread a message over two entries | A split must be applied in one step |
| **Give a message of over 1 MiB its own entry, and state the limit in protobuf's bytes** | Chosen |

The last is enough because 16 MiB of valid reports is over 500 of them, and the log's encoding of
each is at least 7 bytes shorter than protobuf's. Invalid reports have no such bound (one key can be
the whole message), so a batch that is too long has those taken out first. `Announce` used to add up
upper bounds, and counted a split of exactly 16,777,216 protobuf bytes as 16,827,514.

The same message also took all the room in the leader's queue and in a gateway's backlog, so that
others were told *overloaded*, and a busy gateway never had room for it. Large messages are now
counted apart. They still share the gateway's connection and the log, and delay what is behind them.
Sending them round the gateway would let a piece's heartbeat overtake its split.
[fair-writes.md](fair-writes.md) has what was later done about that.

## A denied report

The log does not know who sent a report, so the leader, or the gateway, takes denied reports out and
merges their verdicts into the answer. The verdict is *invalid* with a cause that starts with
`denied:`, because a released client takes an unknown verdict for a damaged answer and retries for
ever. A message of nothing but denied reports is refused as before, and costs the log nothing.
