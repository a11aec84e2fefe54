# Timestamps without the log

## The problem

Every request went through the log and two disks, and every caller had a context, a timer and a channel. Beside PD, a lone timestamp took three to five times as long, and a crowd got a third as many.

## The rule

A logged request also moves the counter to 40 ms past its entry's time. To the replicated state all of those are used, so backups, restores and other leaders need no change.
The process that proposed the entry may hand them out, and they are its *window*. A request waits for a read barrier, after which the state holds all that had been answered from the log when it arrived.
If the window is still open then, nobody else has reserved any since.

- **The clock only chooses the place in the window.** An answer is the present time, or one past the last answer. A wrong clock can use a window up, and no more.
- **A logged request is answered from the window's start, as it is applied.** So marks and leases, which need the log, move the window on and never close it.
- **Every other command closes it, but for a short list.** A new subscription takes the counter for "now". With the window open, a later write would get an earlier timestamp, and the subscriber would never see it.
  A new kind of command closes it until somebody lists it. Timestamps then lead the clock, so the list must have all that is sent periodically.
- **Each tick moves the window past what the tick before took for the present,** since retention counts from there. At first the window only stepped over the retention point.
  With the clocks set back it then stayed below a tick's value for the whole period, and changes expired just after they were written.
- **The fence is checked under the lock in which the timestamp is taken,** so all of a fenced process's are below its successor's.
- **A request that comes with reports goes through the log.** It shares their entry and their answer's packet, which is cheaper than a barrier. That goes for a busy gateway's too.

It is a new command, so a cluster logs every request as before until its upgrade is finished. So does one whose timestamps are far ahead of the clock, as for 70 s after a restore.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Trust a lease, as PD does | It saves a round trip, but a leader that was frozen with its clock goes back |
| Take a spare block with the old command, good while the counter stands at its end | Each logged request voids it, and each miss is a logged request, so under load it need never recover. A subscription reads the counter without moving it. Timestamps lag the clock |
| Misses wait for one shared refill | A command in the refill's own entry can void it, so a request could wait for ever |
| Let each tick close the window | Timestamps would lead the clock after every second, and `watch --until` a time could miss the last 40 ms |
| A window that logged requests extend | Chosen. The log's path can never miss |

## The client

Callers add their count to a shared request, and wait on its one channel. A request takes callers for a 32nd of the timeout, and has the last one's deadline, so no caller needs a timer.
After an answer to more than 16, the next request waits until all have woken. Before, the first to wake left alone, and the others waited for two round trips.

[lookup-waits.md](lookup-waits.md) has the figures, since the barrier and the loops are shared.
