# CL4: an idle client kept three connections

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** After one scan and one large lookup, a client held their connections for good.

**Cause.** A lane's own connection ended only with its way's shared one, which is the one that an idle client keeps.

**Fix.** They also end when the client becomes idle. The first scan after a minute's rest dials again.

**Test.** `TestALanesOwnConnectionEndsOnceTheClientIsIdle`.
