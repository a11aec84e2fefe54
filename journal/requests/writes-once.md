# One outcome for all tries of a write

The client retried every call, though few writes are safe to repeat: see [LE13](../bugs/LE13-RE4-SU7.md) and [LE10](../bugs/LE10.md).
[api.md](../../proto/README.md#writes-take-effect-once) has the protocol and its limits.

Each write carries an ID in gRPC metadata, which older servers ignore. The leader wraps the write's command in `Once`, and the state
remembers the outcome. No command knows of this. A refusal that a handler reaches before the log is saved as the outcome too, unless there is one:
otherwise a late try could do what its caller was told had been refused.

**Forgetting is safe without a clock.** An ID holds a log position from before the first try, so every try runs after it. The state keeps
the position of each caller's last forgotten write, and runs no try whose ID is older. The client then takes a new ID, unless a try under the old one may have been saved.
Every answer brings a position. A client that has had none for 10 s pays one more round trip, but no log entry.

| Rejected | Why |
|---|---|
| A precondition in each command | It stops a late try, but a retry is still refused for its own work. Each new command would need its own |
| The time of the first try, by the client's clock | Safety, or with a floor progress, would rest on clocks |
| The age of a try | It says nothing of a delay in the network |
| A session for each client, with numbered writes | It keeps less, but must be opened, acknowledged and expired, in every language |
| One limit in bytes | Answers hold words that can differ between releases, so replicas could disagree on what is forgotten, and so on what runs. A few long answers would also push out many IDs |
| IDs on `ReportStore` | Thousands a second would fill the table, and a fresh answer is better than the first |

## Changes of members

These are no commands. The leader asks the log for an outcome, makes the change, and saves the outcome: two more entries. Tries that overlap share one run.
If the leader is lost in between, the next finds the change made, and does nothing. A handover to nobody in particular would not, so its first try notes who led.

A leader that has handed over can save nothing. So a late try of a handover that succeeded is carried out if it finds that same replica leading again.
Having the client settle it at the new leader would fail a client that can reach only the old one.

## Costs

A write's entry is about 40 bytes longer, and each gRPC answer has a trailer. A snapshot holds at most about 5 MiB more, which is copied between two entries. None of this was timed.
