# OW6: a returning store with many regions stops the others

**Found by** a model acting as tester.

**How it shows.** Three raftstores have 20,000 regions, and a follower restarts. For 45 s most writes fail and most regions lag.

**Cause.** A change of one link woke every group, and each then sent a message to every peer in each tick. That overflowed the healthy links' queues too, which ended those links, and woke every group again.

**Fix.** Groups take turns, 1,024 in a tick, and what a later tick would repeat is not put in a queue that is half full. The first case now recovers in 4 s, with every write confirmed. With the leader of all 20,000 regions killed, writes were back in 5 s, in one run.

A first version told a group that had been woken in the same tick that no time had passed, so that it slept on with no leader. `TestAFollowerCampaignsOnceItsLeaderIsSilent` is for that.

**Cost.** While over 1,024 groups are awake, each is ticked less often.

**Test.** `TestGroupsThatWakeTogetherDoNotBreakALink`, in examples/raftstore.
