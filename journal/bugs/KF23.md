# KF23: a subscription without an owner goes to the first to resume it

**Found by** a model that read the project's own records, at 528707f1.

**How it shows.** With TLS, an administrator creates a subscription without `--owner`. Any subscriber can resume it first, and the one that it was meant for is then refused.

**Cause.** That is the documented rule.

**Not fixed.** The remedies are to require `--owner`, or to make the administrator the owner. Either breaks each script that creates a subscription as the manual does, and then starts a sink. Neither was built.

**Test.** `go run ./test/known KF23`.
