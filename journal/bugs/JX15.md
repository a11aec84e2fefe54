# JX15: a key's form followed the compiler

**Found by** a model acting as a tester, by reading 53a99d6f.

**How it showed.** It was not run. With Go 1.27, a key with a newer character would have changed from hex to text, and so got a second row.

**Cause.** `unicode.IsPrint` follows the compiler's version of Unicode.

**Fix.** Only characters that Unicode 15.0 had are text.

**Cost.** One more lookup for each character beyond Latin-1.

**Test.** `TestTheSameCharactersAreTextWithEveryCompiler` counts them. It passes without the fix on Go 1.26, the only compiler that was tried.
