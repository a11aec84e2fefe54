# MN8: names that were not UTF-8 were changed

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** `subscription drop` dropped another subscription, and `backup` wrote another file.

**Cause.** The parser of flags replaces such bytes with U+FFFD.

**Fix.** Every argument and flag that is text, or a list of texts, refuses them. Keys, values and the flags of folders keep their bytes, as before.

**Cost.** A backup's name must be UTF-8.

**Test.** `TestTextThatIsNotUTF8IsNeverTakenForOtherText`.
