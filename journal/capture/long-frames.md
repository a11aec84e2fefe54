# Memory for long frames from stores

## The problem

A value may have 8 MiB, and a store sends it in one frame. A feed server must not receive hundreds of those at once, and a slow
store must not keep the memory from a quick one. That had grown into a pool for each use, most with a share for each store, and a spool on disk
with its own checksums, hangs and spare memory. Three cases still failed:

| Case | What happened |
|---|---|
| TJ3 | A first read of 2 MiB queued behind 150 slow readers of 8 MiB |
| TU6 | With no disk, three slow stores kept a fourth out |
| TN1 | Answers that waited for slow streams were not counted. Slow answers through a relay kept their memory |

## Options

Only the last was built. The others were ruled out on paper.

| Option | Verdict |
|---|---|
| Stores send parts of 64 KiB, on credit | The first plan. But each stream and scan has a connection of its own, so TCP's window is that credit already. It would add a revision of the protocol, and code for older stores |
| Charge each part as it comes | The log needs the whole value, so the parts only pile up. Enough slow stores fill any pool with halves of values, none of which can finish |
| Keep the spool | It takes any number of slow stores at once, but needs all the other rules as well, for a disk that fails |
| Read one part, charge the whole, and have slow charges give way | Chosen |

So **stores did not change**, and the protocol has no new revision. A number for one was put into frames' IDs, and taken out again when nothing used it.

## The rule

One type, `capture.pool`, charges all that comes from stores. Live batches, scans that attach keys and subscribers' reads have one each, since
an answer can wait for a batch, and a read for its subscriber.

- The first part shows a store's pace. The rest stays with the store until the whole is charged.
- While a frame waits, a charge that will last a second more than twice as long gives way, and is asked for again. The same goes for an answer that has come, and waits for its store's stream.
- The oldest 26 MiB never give way. Otherwise slow stores could undo each other for ever.
- Turns go alternately to the oldest waiter and to the newest quick one. A frame may also pass the queue by taking half of what is left of 10 MiB.
- A subscriber's read hangs up while it waits, so that a store does not keep 150 long answers.

A relay holds one part of an answer at a time, and sends it on gRPC's credit. An answer of one part looks as the unary call's did, so released servers can
still relay for new ones, and get short answers through them. Long live batches cross between relays whole: many stores share that connection, so parts would each need memory to be joined in.

A wrong turn: at first, reading ahead shared the memory for long frames. Five slow values would then have brought every other read down to one region at a time. It has an account of its own.

## Results and costs

The three cases and their controls pass on real processes. Cheaper tests on a simulated clock stand for them.

- A pool takes six of the longest values at once, where the spool took any number. Many slow stores with such values now take turns.
- A frame that gives way crosses its link again.
- A reader of over 5 MiB that comes in the middle of a crowd of such readers, and not after it, can still wait for most of the crowd.
