# TS8: two tests failed a sound product

**`TestAnyInterleaving`, seed 868,** gave each feed 300 rounds to catch up. Feeds take turns, and writes go on meanwhile, so the last of four owed 1,229 changes. It gained steadily, and needed 352.
Of 7,962 turns in 2,000 seeds, the next longest took 138, and the default seeds owe at most 471. The limit is now 180 and a quarter of what is owed, which is lower for every default seed.

**`TestConsumersThatReadNothingHoldUpNoOther`** allowed a minute, after which it took the stalled consumers to be cut off. That rule was gone: with the bug planted, the test still hung after 200 s.
It now requires that each stalled consumer is served afterwards, and has no limit but the test's own.

A model that had not written the changes read both.
