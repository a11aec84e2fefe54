# Replacing a dead replica by starting one

## The problem

A replacement took two steps on two machines: start an empty replica, then run `quarry member replace` with an administrator's certificate, and keep that command alive until the copy had ended.

## The options

| Option | Outcome |
|---|---|
| The new replica runs `member replace` as a client | It would need an administrator's certificate, or every replica could add and remove any member. And after a restart it cannot tell an unfinished replacement from a stale flag, which would shrink the cluster |
| **It asks the leader once, and the membership records whom it replaces** | Chosen. Whoever leads removes the old member once the new one serves in its role |

## The rule

The request goes over the replicas' own protocol, and only while the folder belongs to no cluster, so the flags can stay in a settings file. The leader refuses unless:

- The certificate is for the host of the new address, and the process that answers there is the one that asks.
- The old member does not answer. A wrong ID ends the process, since one that waited would take that member's place at its next restart.
- No other member is taking that place.

## What it costs

A replica's certificate could already pass for a member on its hosts. Now one for any host can become a member, while another is down. So the certificate of a machine that is retired must be revoked or destroyed.

A leader of v0.7.0 does not say where it is, so a newcomer waits, and names `quarry member replace`.
