# Sinks

## The problem

Every user of a feed had to write a subscriber, with its own checkpoints and retries. Users of TiCDC and CockroachDB name a destination.

## The order at a resolved timestamp

| Order | After a crash in between |
|---|---|
| Checkpoint, sync, marker | Changes are lost. This is the planted bug `checkpoint-before-the-sync` |
| Sync, marker, checkpoint | Changes at or before the marker are sent again, so a reader cannot trust it |
| **Sync, checkpoint, marker** | One marker is never written, and the next covers it |

The third ships. It makes a marker wait for a round trip to the replicas, once a second.

## A sink that was frozen and replaced

The fencing token stops it from saving a checkpoint, but not from writing what it holds.

| Destination | Option | Result |
|---|---|---|
| Folder | A lock on the folder | Not built: a frozen sink would keep its successor out |
| | Check the token before each rename | Not built: it can freeze between the two |
| | **Write in a staging folder that the successor removes** | Ships. The rename itself fails. The successor lists the folder, then proves its token, then removes, so it never removes a later one's |
| Kafka | A transactional producer | Not built at first, and [now ships](#fences-and-identity). It fences, but needs more rights, holds each change back until the next commit, and could be tried only against a stand-in for the broker |
| Kafka, webhook | **The reader drops what a marker has passed** | Ships, as the manual's one rule |

## Nothing past a refused change

Kafka's client fails a record that is too long by itself, and goes on with the next. When a broker refuses a batch, the client fails what is buffered for that partition, but not what is produced afterwards.
Either would deliver a key's later change without the earlier. So lengths are checked first, and each call buffers all its records, flushes, and looks at every answer before the next call.
That leaves one round of requests in flight. What arrives meanwhile forms the next, so a slower broker gets larger batches.

A webhook's refusal names no change, so the request is halved until one is left. That also finds a length which the webhook takes. Redirects are not followed: Go would repeat the POST as a GET, and take its 200 for an acknowledgement.

## What a tester found

A model that wrote none of it read the code, and tried the manual on processes.

| Steps | Got | Now |
|---|---|---|
| Two subscriptions into one destination | One's markers passed the other's changes, which the reader's rule then dropped | A marker speaks for one subscription. Records and requests name theirs. A folder's lines are `quarry watch`'s, so it takes only one |
| `--after` a time before the checkpoint | The replay moved no checkpoint, so a restart would leave a gap in it | Refused |
| A sink is replaced while its destination is down and its queue full | It stayed, to send its old changes later | It waits on the subscription's context too, and exits |
| A broker has too few replicas | Nothing in the log | The reason is logged. The client's informational level was tried first: it has a line for each flush, and not the reason |
| `file://localhost/x`, or `%20` in such a URL | Files went to `./localhost/x`, or to a name with `%20` | It is parsed as a URL |

## Cost

One run each, with changes of about 300 bytes and the sink on two cores. The machine was full of other work, so the simulated stores offered under half of the 200,000 a second that was asked for.

| To | Changes a second | CPU for each | Memory |
|---|---|---|---|
| A folder | 90,000 | 4.4 µs | 88 MiB |
| `kfake`, with 8 partitions | 77,000 | 2.2 µs | 96 MiB |

At that cost 200,000 a second would take 0.9 and 0.4 cores, and [groups.md](groups.md#throughput) has runs above that rate.

## Fences and identity

The reader's rule did not save a compacted topic ([SK5](../bugs/SK5.md)), and itself lost the contents of a subscription made again ([SK3](../bugs/SK3.md)). The section on refused changes was wrong about a client's first call ([CC2](../bugs/CC2.md)).

| Question | Options | Choice |
|---|---|---|
| How long is a transaction? | To the next marker, or one portion | One portion. A stalled feed would leave the other open until it timed out, and hold up every reader of the topic |
| What follows an error? | Abort and go on, or a new producer | A new producer. franz-go's recovery differs by broker version and error, and can take the ID back from a successor by itself |
| Who has the ID? | | Whoever asked last, which may be a sink that has just woken. So a producer proves its token after it has the ID, and one that is fenced while it has the token asks again |
| What is a subscription's identity? | With the cluster's ID, or without | Without, since a restore changes that. It is a hash of its creation's timestamp and log position |
| Where does a topic keep it? | A consumer group's metadata, or the markers | The markers. A group needs more rights, and is forgotten after a week. The search costs a read of partition 0 where there is no marker |
| May another continue it? | Never, or on the operator's word | With `--after`, the same name and range, and no contents. The manual's steps after a restore need that |
| How is a webhook checked at the start? | A marker, an empty request, or a connection | A connection. A marker would outrank the healthy sink's sequence numbers, and receivers expect no other request |

Neither Debian nor conda-forge had a broker, so all this ran only against `kfake`. The fence's test runs with the protocols of Kafka 2.8, 3.6 and the newest.

One run that shuffled `kfake`'s leaders seemed to show 93,804 changes after their markers. In four more, which noted offsets, the test's reader went back to offset 0 several times. With each offset counted once, there were none. Why it went back was not found.

## The brokers' limit on transactions

A sink doubled its transactions' time after a slow one, and exited when the brokers refused that. They do not tell their limit without the right to read their configuration,
so a producer now halves its time until it is taken. That costs at most twelve requests, and follows a limit that is changed later. It was tried on `kfake` alone, with a limit of a minute and an outage of 35 s.
