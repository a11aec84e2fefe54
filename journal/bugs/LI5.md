# LI5: a backup to a symbolic link replaced the link

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** `quarry backup` said that it had saved the file. The link had become a file, and its target kept the old backup.

**Cause.** The checks followed the link, and the rename did not. `quarry certs` wrote its files the same way.

**Fix.** `disk.FollowLinks` finds the file first, even if it does not exist yet. The check for a replica's own files is made on that path.

**Test.** `TestABackupGoesWhereALinkPoints`.
