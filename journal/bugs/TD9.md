# TD9: showing the retention changed it

**Found by** a model acting as a tester of the fixes.

**How it showed.** With `max-wait` in a file or variable, a bare `subscription retention` set it.

**Cause.** The flag could come from any source.

**Fix.** It must be typed.

**Test.** `TestShowingRetentionChangesNothing`.
