# NT8: one tenant shut out every other's consumers over HTTP

**Found by** a model acting as a tester, which tried to break that day's fixes.

**How it showed.** With `--memory 512MiB`, 29 streams with long keys beside the tenant's own half left no other consumer an answer.

**Cause.** A feed server subscribes for them with its own certificate, so all were charged to that one share.

**Fix.** Those requests name the caller's claimant, as a proxy's do.

**Test.** `TestWhatAServerSubscribesToForATenantTakesThatTenantsShare`.

**Cost.** None.
