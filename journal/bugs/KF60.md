# KF60: v0.5.0's gateways and feed servers fall short beside new programs

**Found by** a model that was reading the code.

**How it shows.** An old gateway refuses a new store's reports of learners. A new feed server passes no long answer on to an old one.

**Cause.** Both protocols grew in v0.6.0, and the old programs cannot be changed.

**The gateway's part is fixed** with [MP1](MP1.md): the store goes round it. Its case, with the program of v0.5.0, then passed.

**The feed server's is not.** It does not show if the programs are upgraded in the changelog's order. A cure would be code in the new programs for the old ones alone, and none was tried.

## Closed in v0.8.0

The programs of v0.5.0 are no longer run beside new ones. [Refusing older programs](../operating/older-programs.md) has the rule and its tests, which replace any known case named above.
