# WR2: a stopped store's short heartbeat undoes a reset

**Found by** a model acting as a tester, on the programs of 68288a38.

**How it shows.** The wrong report had the owner's epoch and term, and a far higher counter. Its late heartbeat was saved, and the owner was outdated.

**Cause.** A short report gives no position, and is asked for in full only if its term or epoch differs.

**Open.** No fix was tried. The known case shows it.
