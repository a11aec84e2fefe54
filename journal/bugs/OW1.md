# OW1: a message that takes over a second is dropped every time

**Found by** a model acting as tester.

**How it shows.** A peer behind 50 Mbit/s never gets a value of 8 MiB. With another peer down, the region takes no write.

**Cause.** In examples/raftstore/links.go beats wait behind the entry, so the link counts as down, and the entry is dropped for that reason.

**Still open: no fix has been tried.**

**Case.** `TestOW1_SometimesAPeerBehindANarrowLinkGetsALongValue`, in test/known/stores.
