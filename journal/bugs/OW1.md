# OW1: a message that takes over a second is dropped every time

**Found by** a model acting as tester.

**How it shows.** A peer behind 50 Mbit/s never gets a value of 8 MiB. With another peer down, the region takes no write.

**Cause.** In examples/raftstore/links.go beats wait behind the entry, so the link counts as down, and the entry is dropped for that reason.

**Fix.** A link is silent only if no byte arrives, and a message that arrives on a link that is down still counts, though its support does not.
A store that got no timestamps used to lose its regions because its beats stopped. Its answers would now keep the link up, so it falls silent once a peer has ticked for a second without it.
A candidate had the same mistake, and gave each election at most 1.5 s. That now doubles with each one that it gives up.

**Cost.** The regions of a busy store that is cut off from the replicas alone fail over up to a second later: 2.3 s against 1.7 s, in one run of each.

**Tests.** `TestALinkIsUpWhileALongMessageArrives`, `TestAnEntryThatComesLateIsKept`, `TestAStoreThatAloneGetsNoTimestampsFallsSilent` and `TestACandidateOutwaitsSlowVotes`, in examples/raftstore.
