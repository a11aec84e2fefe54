# MN11: the offered next page of subscriptions was the first

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** After `CORP\billing`, the offered `--after-name` listed from the start.

**Cause.** The name was quoted for display, and then for the shell. So were the folders in status's advice and in `up`.

**Fix.** It is quoted only for the shell, whose own escapes stand for what a terminal would not show.

**Cost.** Those escapes need a shell that knows `$'...'`.

**Test.** `TestAShellReadsAnOfferedWordAsItWas`.
