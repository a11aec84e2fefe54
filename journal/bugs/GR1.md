# GR1: after a restore, a webhook got changes behind its markers

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** A sink that was restarted as it was, before the step that gives it `--after`, sent all since the backup again. A trial restore's sink reached the live webhook in the same way ([NO2](NO2.md)).

**Cause.** The checkpoint had fallen back, and a webhook cannot be asked for its last marker.

**Fix.** A webhook's sink is refused without `--after`, until one has run on the restored cluster. Its bookmark shows that.

**Cost.** After `--keep-feeds`, such a sink stops until the operator gives the step's `--after`, even if the webhook has had nothing since the backup.

**Test.** `TestAWebhookGetsNothingFromABackupsCheckpointUnasked`.
