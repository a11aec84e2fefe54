# KF23: a subscription without an owner goes to the first to resume it

**Found by** a model that read the project's own records, at 528707f1.

**How it shows.** With TLS, an administrator creates a subscription without `--owner`. Any subscriber can resume it first, and the one that it was meant for is then refused.

**Cause.** That was the documented rule.

**Fix.** From version 7, whoever creates a subscription owns it unless it names another, an administrator too. Requiring `--owner` would also have broken administrators that consume their own.

**Cost.** With TLS, a script that creates one for a sink must add `--owner`. One that was created without TLS, or before the upgrade, and has no owner still goes to the first to resume it. Otherwise turning TLS on would shut every subscriber out.

**Test.** `TestNoSubscriberTakesASubscriptionThatAnAdministratorGaveToNobody`.
