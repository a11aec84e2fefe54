# KC25: a replica's certificate names no member (open)

**Found by** the model that wrote the [roles](../authorisation.md). It is also listed as KF22.

**How it shows.** `go run ./test/known KC25`. A process with member 1's certificate serves as member 2, if that certificate covers the host.

**Cause.** A certificate has a role and hosts, and no member's ID.

**Not tried.** Certificates are made before `quarry init` or `member add` gives out the ID, and on Kubernetes all replicas share one. An ID in them needs a new flag, and every replica's certificate issued again.
