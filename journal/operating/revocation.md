# Revoking certificates

## The problem

A leaked certificate could be taken back only by moving every holder to a new authority. In a trial that took three rounds over 11 folders, and cut off both gRPC consumers.
The options below were weighed by argument, and only the chosen ones were built.

## Which certificates

| Option | Verdict |
|---|---|
| Serial numbers, as in a CRL | Somebody must have kept them. A renewal overwrites the folder, and the leaked one may be the one before |
| A name, for good | The holder loses its subscriptions, which are owned by name |
| A name, and the start of validity | Certificates are backdated by an hour. Either a new one fails for that hour, or another issuer's last hour is missed |
| **A name, and the time of issue** | `quarry certs` writes that in the subject, to the millisecond. Any other goes by the start of its validity, which errs towards revoking |

So it rests on the issuer's clock. The cut is the later of the cluster's time and the caller's, since the caller is most often the issuer, and the call returns only once
the caller's clock has passed it. An issuer on a third machine whose clock is ahead by d keeps what it issued in the last d. A time over an hour ahead is refused, since
nothing can be taken back.

`--keep` puts the cut at a given certificate. Without it, replacing the certificate of a store or of the only administrator would need a moment with none.

## Slips

"Not the last administrator" cannot be checked, since the cluster does not know which certificates exist. "Not the caller" can, and gives the same. It is judged when the command
is applied, against the list as it then is, so of two administrators who revoke each other at once, one is left.

Folders such as `host1/replica` and `host2/replica` give every member one name. So the leader has each member show its certificate in a new handshake, and refuses to revoke one that is in use.
Its open connections would not do: they may be from before a renewal, and a thief could hold one. A member that takes over a second to answer is passed over.

A misspelt name revokes nothing, and the cluster cannot tell. The command takes a folder's path in its place, and warns if the authority's folder has no neighbour of that name.

## Reaching every server

| Option | Verdict |
|---|---|
| Each server polls | 6,000 stores would ask 2,000 times a second for a list that changes once a month |
| In the answer to a store's report | Those are up to 15 s apart, and feed servers and gateways send none |
| The list in the status that replicas push | Every client gets that, and must not see other tenants' names |
| **Its last number in that status** | Only a process that can listen then reads what it lacks, on the connection that it has. No handshake, and nothing between revocations |

The list belongs to the process, and not to a client or a listener. A store's program gives its listeners no client, so any other way would need each such program changed, and
one that was not would fail open. Each entry holds for the authorities of the config that learned it, so a process may talk to several clusters. Entries only rise, so a stale replica can do no harm.

A feed server or a store reads the list before it registers, and a gateway before it offers a link. A replica applies the command, and closes connections on another goroutine.

Connections are filed by the name at their other end, so a revocation touches only its holder's. No request is checked against the list, except on HTTP ports. A revoked holder that
connects again gets through the handshake, with no role, so that it is told why. A failed handshake would look like an outage, and be retried.

## Timings

From the start of the command until an open connection had closed, on a replica, a gateway, a feed server and an example node, on three shared cores: 20 to 53 ms in three runs. With one of three replicas
frozen it took 1.0 to 1.4 s in nine, of which a second is the wait for that member's certificate.

Four callers revoked 10,000 names in 26 s under `quarry up --demo --secure`, on the same three cores. Heartbeat p99 in two-second steps was 4 to 11 ms before, and 7 to 21 ms meanwhile.
A feed server then took 51 ms from listening to serving, against 17 ms with an empty list. Nothing was timed at the rated load.

## What a tester found

A model that wrote none of this tried it for about 20 minutes. In 22 revocations beside a frozen, killed or emptied server, every running server closed within 0.3 s. It found six faults, all mended:

- After a power cut just behind a revocation, no replica knew it to be committed, and the revoked administrator could vouch. An entry now follows before the answer, and `Vouch` looks again after the replay.
- A name that is only a renamed folder's, and `--keep` without a renewal, both said "Revoked" and shut nobody out.
- With a member down, a revoked client took the answer for an outage. A revoked member took the others for dead.
- `--log-level warn` turned the audit log off.

## Servers that cannot follow the list (RV1)

A replica knew only what it had applied. So while it loaded, or on an old folder, it gave a revoked holder its status, and let a revoked administrator vouch for that folder.
A sink with a tenant's certificate may not read others' names, so its metrics stayed open. `RecallRevocations` now answers from what a replica has applied, with no majority.

| Who asks | When | Not chosen |
|---|---|---|
| A replica, of every other member | Each second until it serves, and before it takes a vouch | The ordinary client: vouching is for when there is no majority. Refusing status meanwhile: that is when an operator needs it |
| A tenant's sink, about one certificate that it shows | At each request to its HTTP port | Hashes of the names, or a question by name: either lets a tenant guess the others' |

## What it does not do

A server that reaches no replica which knows of a revocation goes on serving what it can: see [KN10](../bugs/KN10.md). An emptied machine that no member has reached is like a new one, and obeys `quarry init`: that is in the fault model.
[One gate](revocation-gate.md) has since taken the place of each port's own way of learning.
