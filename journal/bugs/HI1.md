# HI1: `Forget` did not force a lookup

**Found by** a model acting as a tester.

**How it showed.** With two goroutines on one route cache and a late watch, `Forget` and then `Locate` gave the old leader again.

**Cause.** A lookup or load that was already under way put the forgotten region back.

**Fix.** `Forget` notes its key in every read under way, and such a read does not keep the region that holds it.

**Cost.** None, beyond the lookup that was asked for.

**Tests.** `TestAReadUnderWayDoesNotBringAForgottenRouteBack`.
