# SK1: a sink's destination became the end of a range

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With `to = "kafka://..."` in a shared file, `subscription create` ended its range there. Later keys never arrived, and markers passed them.

**Cause.** Settings were matched to flags by name alone.

**Fix.** A setting has one meaning: see [settings.md](../operating/settings.md). `to` is a sink's if it is written as a URL or a path.

**Cost.** A range that a command saves must be typed. In a file, a range's end that looks like a destination must be in hex.

**Test.** `TestASinksDestinationEndsNoRange`, `TestARangeIsSavedOnlyIfItIsTyped`, `TestASettingMeansOneThing`.
