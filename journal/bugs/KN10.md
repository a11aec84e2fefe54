# KN10: routers and subscribers believed a revoked server

**Found by** a model, by reading.

**How it showed.** Only a process that could listen learned of revocations. Any other kept its connection to a thief with a server's certificate, and would make a new one.

**Fix.** Every client with TLS now learns of them, when a replica's status names a new one. One without limits reads the list. A tenant may not, so it shows the replicas the certificate
at the other end of each of its connections, one to three seconds after a revocation or a new connection.

**Test.** `TestClientsHangUpOnARevokedServerThatGoesOn`.

**Cost.** Nothing in a cluster that has revoked nothing. Otherwise each client reads the list once, at 256 names a call, and a tenant's makes a call for each server that it meets, again after each revocation.
That is in the background, so a new process can believe a revoked server for its first moment, and a tenant's for up to three seconds. Waiting at each dial would make every feed depend on a replica.

## What no fix can reach

A process that hears from no honest replica cannot know: a server that is cut off, or a client whose only connection is to the thief. Its inputs are the same as in a run in which nothing
was revoked and the replicas are down, or in which that server is the rightful one. So it acts alike in both.

It could refuse in both, by serving only for a few seconds after the last word of a majority. Then each outage of the replicas would end every feed and close every store's port, and `status`
and `vouch` would fail just when they are needed. Certificates that expire soon are the same trade with a longer lease, and `quarry certs --days` offers it.
