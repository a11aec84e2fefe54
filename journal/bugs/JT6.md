# JT6: an administrator's takeover had no audit line

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** An administrator resumed a tenant's subscription and skipped its changes, or ended it with a TTL of a second. No line named either.

**Cause.** Any save with a token counted as routine, whoever owned the subscription and whatever it did to the TTL.

**Fix.** Only an administrator's saves of its own subscription, with no TTL, are routine. Otherwise each resume has a line, and so has the first save with each token and TTL that a leader sees.

**Test.** `TestWhatAnAdministratorDoesWithATenantsSubscriptionIsLogged`.

**Cost.** A leader remembers up to 16,384 such consumers.

**Not chosen.** A line for each save. An administrator's sink on a tenant's subscription would write one every few seconds.
