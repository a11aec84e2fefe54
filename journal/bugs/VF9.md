# VF9: the manual's gRPC subscriber never got its contents

**Found by** a model acting as a tester, on the programs of cdbbc799.

**Cause.** The steps for a lone subscriber left out `with_contents`.

**Fix.** They name it. The first case's control follows the new steps, and passes. No code changed.
