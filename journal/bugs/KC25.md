# KC25: a replica's certificate names no member (open)

**Found by** the model that wrote the [roles](../authorisation.md). It is also listed as KF22.

**How it shows.** `go run ./test/known KC25`. A process with member 1's certificate serves as member 2, if that certificate covers the host.

**Cause.** A certificate has a role and hosts, and no member's ID.

**Not built.** Two remedies were weighed.

| Remedy | Why not |
|---|---|
| A member's ID in its certificate | Certificates are made before `quarry init` or `member add` gives out the ID, and the pods of a StatefulSet share one secret |
| The membership records the name that each member first showed | A certificate that is renewed under another name looks just like another member's, and would cost the cluster a voter |

Neither would take much from a thief. Raft trusts every member, so one that speaks only as itself can still claim a later term and send any log or membership. For that reason a dialler's host is not checked either.
A replica's certificate is as strong as an administrator's, and only a new authority ends it.
