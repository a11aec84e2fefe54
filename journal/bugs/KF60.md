# KF60: v0.5.0's gateways and feed servers fall short beside new programs

**Found by** a model that was reading the code.

**How it shows.** An old gateway refuses a new store's reports of learners. A new feed server passes no long answer on to an old one.

**Cause.** Both protocols grew in v0.6.0, and the old programs cannot be changed.

**Not fixed.** Neither shows if the programs are upgraded in the changelog's order. A cure would be code in the new programs for the old ones alone, and none was tried.

**Test.** The known case, for the gateway.
