# OP3, OP9: new credentials were judged once, and by less than at a start

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A certificate that arrived 3 s before it was valid was never taken up (OP3). A store whose renewal left out `--hosts` took it up, and no feed server could dial it again (OP9).

**Cause.** The follower remembered files that it had refused, though the verdict depends on the time. It verified for any usage, and compared only the role.

**Fix.** Refused files are judged again each second. `CheckSuccessor` asks that the new certificate can do the old one's work: its role, one of its stores, its usages and, for a role that listens, one of its hosts. `quarry certs` refuses a renewal that leaves out the hosts.

**Cost.** A change of every host takes a restart, or two renewals. The follower does not know by which host or as which store its process is reached, so a certificate that keeps only an unused one still passes, as it does at a start.

**Test.** `TestACertificateIsTakenUpOnceItIsValid`, `TestACertificateIsTakenUpOnlyIfItCanDoTheOldOnesWork`, `TestARenewalCannotLeaveOutTheHosts`.
