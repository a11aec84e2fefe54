# ZR13: status advised restarting a store that had to wait for the floors

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** The store exited at each start. Only its own message named `raise-floors`.
- **Cause:** That refusal was not noted for status.
- **Fix:** A closed cluster notes a store that must wait for over a minute, as it does one that is over an hour ahead.
- **Cost:** None.
- **Test:** `TestAClosedClusterNamesAStoreThatMustWaitLongForTheFloor`.
