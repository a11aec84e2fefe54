# VR12. A moved member's old address hid its new one

- **Found by** a model acting as tester, with real processes.
- **How it showed.** With both among the endpoints, the old one first, status missed the member and pointed to `quarry recover`.
- **Cause.** A survey took the first endpoint that matched, though it had not answered.
- **Fix.** One that answered goes first.
- **Cost.** None.
- **Test.** `TestASurveyFindsAMovedMemberBehindItsOldAddress`.
