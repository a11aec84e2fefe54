# KC25: a replica's certificate let its holder speak as any member

**Found by** the model that wrote the [roles](../operating/authorisation.md). It is also listed as KF22.

**How it showed.** A process with member 2's folder, and a certificate for some other host, had its messages taken as member 2's.

**Cause.** A replica checked the host of those that it dialled, and only the role of those that dialled it.

**Fix.** Messages and snapshots are taken only from a certificate for the host of the member that they claim to come from, or of its `--peer-via`. Dialling that member needed the same already, so no working cluster needs new certificates.

**Cost.** A replica that has moved to another host is refused until `quarry member move`, and its status says so. It could get no answers before then either.

**Test.** `TestACertificateSpeaksForAMemberOnlyOnceThatIsOnItsHost`.

## Still open: members whose hosts one certificate covers

`go run ./test/known KC25`. A process with member 1's certificate serves as member 2 on the same host.

| Remedy | Why not |
|---|---|
| A member's ID in its certificate | Certificates are made before `quarry init` or `member add` gives out the ID, and the pods of a StatefulSet share one secret |
| The membership records the name that each member first showed | A certificate that is renewed under another name looks just like another member's, and would cost the cluster a voter |

Like the fix, these would stop mistakes and not thieves. Raft trusts every member, so a changed program that speaks only as itself can still claim a later term, and send any log or membership.
A replica's certificate is as strong as an administrator's, until it is revoked.

## Why no check can end it

Suppose that a replica refuses a process P that has a valid certificate for member 2's host, an unrevoked name and member 2's ID. A rightful member 2 that has lost its disk and been given a renewed
certificate sends the same bytes, so it is refused too, and a cluster that promises to refill an emptied replica does not. Pinning a name or key only changes which certificate must be stolen.
Once P is taken for any one member it needs no other's ID: as a leader it sends what log it likes. Tolerating that takes a Byzantine protocol, with four replicas for one thief and signed entries.

A request to join is the same case. It exists so that a machine with only a replica's certificate can take a dead member's place, with no administrator. The replicas cannot tell a retired machine's
certificate from a new machine's, unless someone tells them, and that is `quarry certs revoke`.

So the remedy is revocation, and what could be fixed was its gap: a replica that started took Raft's messages and requests to join before it had read its own revocations. Now those wait at
[the gate](../operating/revocation-gate.md) too.
