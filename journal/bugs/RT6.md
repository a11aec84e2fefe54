# RT6: a subscription expired while the cluster was closed

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** Its subscriber kept trying, and was then told that it was gone.
- **Cause:** Its TTL ran while saves were refused.
- **Fix:** That time does not count.
- **Cost:** None.
- **Test:** `TestASubscriptionDoesNotAgeWhileTheClusterIsClosed`.
