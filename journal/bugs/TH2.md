# TH2: after a reset, contents were read one gap at a time

**Found by** a model acting as a tester of the fix for [UN1](UN1.md).

**How it showed.** With 28,000 regions, of which every fourth had been reported again, contents took longer than stores take to report.

**Cause.** A fetch bridged only the gap that it began in, and one that came to a gap counted as a miss. So each gap cost a pause, a lookup and a survey of every store.

**Fix.** One survey fills all the gaps of a page of the map, and a fetch that comes to a gap ends there without a pause. The case takes 0.2 s, as does its control.

**Cost.** With few stores, each may name up to 1,024 ranges in a survey, where it named 64.

**Test.** `TestManyGapsAreBridgedAtOnce`.
