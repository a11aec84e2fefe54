# TC3: two commands undid each other

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** `retention 13h` beside `retention --max-wait 6h` left the old window. Two `subscription create` of one name both succeeded.

**Cause.** Each command read, and then wrote with no guard.

**Fix.** From cluster version 5 one write does each: `SetMaxWait` and `CreateSubscription`.

**Test.** `TestCommandsThatRunTogetherLoseNoChange`.
