# CC1: a named subscriber never left a slow server during its contents

**Found by** a model acting as a tester, with processes.

**How it showed.** The retention point stood at the subscription's checkpoint. Its server's link slowed, and it stayed there, though another was well.

**Cause.** It asks servers whether they are resolved past the timestamp before its own. They refused that as before the point, so no rival could win.

**Fix.** A probe is refused only if the timestamp that follows its own is before the point.

**Cost.** None.

**Test.** `TestServersCanBeComparedAtTheRetentionPoint`.
