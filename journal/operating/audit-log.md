# The audit log

In a trial, 13 administrative commands and a denial logged no name. The one line that there was, "an administrator reset a range", came again at each restart.

## Administrative calls

| Where the line is written | Verdict |
|---|---|
| In applying, on every replica | The caller would have to go in the log entry, a restart repeats the line, and refusals and changes of members never get there |
| **Where the call ends, on the replica that took it** | One place for gRPC and HTTP. It knows the caller and the outcome. A replica that died between the commit and the line left none, so a line now [precedes the call](../bugs/KN15.md) too |

What is administrative follows from the tables that there are: any call that a reader may not make, and that servers do not make as a matter of course. A new operation is
therefore logged unless somebody says otherwise. A subscriber's saves are left out, but for the one that creates its subscription, as are its calls that fail, or any tenant could fill the log.

A try whose outcome is not known has a line of its own. Joining tries would need the replicas to share what they have logged.

## Denials

`Identity.May` is also asked what a caller could do, as for each op when a connection opens, and owners are checked in the state machine. So a denial is logged where an error
leaves a transport, and a new rule needs no line of its own. The path of a request that succeeds gains a test for nil.

One limit for all would let a flood hide another caller's denial. Each name on each host has ten lines in 5 s, and then one with the count. Past 64 callers the rest share
a line, so the log takes at most 705 lines in 5 s, and every denial is counted in one.

## Old events

Two more lines came from applying, and so again at each restart, with its time: a change of members, and a report that evicts many regions. They are now left out for an entry that was
dispatched while the replica did not serve. Comparing the entry's time with the start of the process would have let a fast clock hide a real one.
