# A live link is not a timely peer

**Problem.** examples/raftstore had one flag for a link, `up`. It decided whether to send, whether a follower lagged and whether a leader
stayed, and its fall was all that emptied a queue. Tied to beats, it threw away slow work ([OW1](../bugs/OW1.md)). Tied to bytes, it kept a
useless leader ([ZS1](../bugs/ZS1.md)), called a follower healthy that was half a minute behind ([ZS5](../bugs/ZS5.md)), and let a queue grow
([ZS6](../bugs/ZS6.md)).

**Options.** Each figure is from one run. Memory is the leader's peak after 400 MiB of writes, with one follower behind 4 Mbit/s.

| Option | Cordon of another peer | Memory |
|---|---|---|
| Up while beats come, as in v0.6.0 | Waits, but a long value never arrives | 222 MiB, and 449 in a run beside load |
| Up while bytes come | Ends 24 s early | 997 MiB |
| Also down while beats are over 2 s old | Ends early: the link drains and comes up, and the follower still lacks entries | 417 MiB |
| A rule for each question | Waits until the follower has caught up. The next write took 7 ms | 229 MiB |

**Decision.** The last.

- A connection is alive while bytes flow. It is then used, and what arrives counts.
- A follower is timely if beats go there and back within a second, and it has what was applied 2 s ago. The first finds a quiet region behind
  a busy one's backlog, and the second an idle link whose follower has yet to be sent what it missed. A leader that hears its majority late resigns,
  unless its own work is the cause ([ZS12](../bugs/ZS12.md)).
- A queue takes no entries beyond 32 MiB. Ending the stream there would throw work away again.
- Raft sends entries for each answer to a heartbeat, and a backlog holds hundreds of those. So it sees one for each round trip.

**Cost.** Entries behind a dropped one are sent twice: to catch up on 150 MiB, a follower was sent 192 MiB in 64 regions, and 196 MiB in four.
