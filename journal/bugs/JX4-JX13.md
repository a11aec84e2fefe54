# JX4, JX13: Debezium's events had deletes of absent rows, and hex for text

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** A key that was deleted twice took two rows from a reader's count. A value that ended in a newline arrived as hex.

**Cause.** The sink made up a `before`, and wrote values in the form that is meant for terminals.

**Fix.** Such a delete gives no event. A value is hex only if it is not UTF-8 or has a NUL, and `source.hex` says so, since text can begin with `0x` too. Keys keep their form, which is their identity in a topic.

**Cost.** A reader that decoded `0x` must go by `source.hex`.

**Test.** `TestDebeziumsEventsAddUpAndKeepText`.

**What failed.** Two outside checks, written by models, expected an event for every delete, and so reported hundreds as missing. No event can satisfy both them and a reader that keeps totals.
Their Debezium readers were changed to expect none for exactly the deletes whose key was absent by their own record, and to fail if one comes. Another model read the change to the larger one.
