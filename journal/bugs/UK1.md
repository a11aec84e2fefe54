# UK1: no page said that a leader refuses members of an older release

**Found by** a model that checked a record of faults among five replicas of mixed releases.

**How it showed.** Its check that the members can be changed missed. A learner had gone back to 94ca7c1, and `member add` then refused it a vote for 60 s, saying to upgrade it first.

**Cause.** That refusal is meant, and 94ca7c1 has it too. The manual did not name it, and the checker avoided it only at a member's first start.

**Fix.** operations.md states it. The check was not changed, and not run again.
