# WS4: a learner's copy hides lost keys

**Found by** a model acting as a tester, on the programs of bd86682e.

**How it shows.** The only peer died after a learner had its snapshot, and was given up. Surveys listed nothing, and nobody served the keys.

**Cause.** A learner's copy is never superseded ([OW2](OW2.md)).

**Open.** No fix was tried. The known case shows it.
