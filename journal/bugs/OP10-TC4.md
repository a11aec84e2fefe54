# OP10, TC4: `quarry certs` could destroy a key that was in use

**Found by** models acting as testers, on the programs of 94ca7c1.

**How it showed.** A renewal on a full disk left the new key beside the old certificate, and the replica could not start (OP10). First uses in parallel overwrote each other's authority (TC4).

**Cause.** A key and its certificate are two files, written one after the other with no lock.

**Fix.** Writers lock the folder. A renewal adds the new key after the old one, replaces the certificate, and then drops the old key; `tlsfolder` takes the key that fits. A new authority's certificate waits in `ca.crt.new` until its key is written, so the next command can tell one that was cut short from one that has lost a file.

**Cost.** After a kill just before the last step, other software reads the wrong key until the command is repeated.

**Test.** `TestACommandThatIsCutShortSpoilsNothing` fails each write in turn. `TestFirstUsesInParallelShareOneAuthority`.

**What was rejected.** Keeping the key would make a renewal one write, but a stolen key would then outlast a move to a new authority.
