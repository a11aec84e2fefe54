# One gate for revocations

## The problem

Each port had its own way to learn of revocations, or none. A tester found four that served a revoked certificate: [JT14](../bugs/JT14.md), [JT9](../bugs/JT9.md), [JT10](../bugs/JT10.md) and [JT7](../bugs/JT7.md).
RV1 had been the same kind. The options were weighed by argument, and only the chosen ones were built.

## Where it stands

| Option | Verdict |
|---|---|
| Open each port later | That is what had been forgotten. Probes must answer meanwhile |
| Give each listener its gate | A store's program opens its own listeners, and one that was not changed would fail open |
| **The process's, found by the listener's certificate** | Making a client or a server sets it. `security.Admit` is the only way to a role on a main port, on HTTP and on a store's own port |

A caller waits half a second, or five over HTTP. Then it is told why it has no role, as `NotReady`, and its connection is closed when the gate opens. Waiting alone would have left `quarry status`
with no answer from a replica that loads for 40 s.

## When it opens

| Process | Once |
|---|---|
| A replica | It has applied what its folder knew to be committed, and asked each member for up to two seconds. Or a majority of the voters has answered, so that a rolling restart does not wait for a long load |
| An emptied replica | It has asked the addresses of `--join`, or else the members that its member file names |
| A feed server, gateway, store or sink | It has read the list as far as an up-to-date replica has it. If a caller comes sooner, it asks every replica that it knows of, with no need of a majority, and one answer will do. A replica without state gives none |
| A tenant's sink | A replica has answered about that caller |

Replicas that start together ask each other, and would each wait for the others' gates. So another replica's questions wait only for the folder, and its Raft messages for both steps.

A file of revocations in the data folder would let a replica answer during a long load even when all restart at once. It is a new format that must agree with the log, and the log would still have to be
replayed for the last moment before a crash. Without it, such a replica says only that it is loading.

A gate that opened on the word of a replica that was behind is corrected within a second on a replica, and by the next status elsewhere. Stores and feed servers still read the leader's list before they register,
and the leader checks each consumer that a feed server acts for.

## What is left

A replica answers others from what it has applied, and not from what it has itself been told. So a server that starts, and reaches only a replica that gets no log, can miss a revocation which that replica enforces. A tester read this, and nobody has run it.
