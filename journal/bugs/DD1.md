# DD1: `Deduplicate` took memory without limit

**Found by** a model that reviewed the design.

**Cause.** It kept every key that had changed since the last resolved timestamp, which one open transaction can hold for an hour. `quarry watch` and Kafka sinks use it.

**Fix.** Keys are known by a hash of 128 bits, with random seeds. 800,000 stay in memory, and the rest go to a hash table in a temporary file, which is dropped once all in it are resolved. If the file cannot be written, the feed ends with an error that says so.

| Turned down, on paper | Why |
|---|---|
| Forget some keys | A compacted topic could end with an old value |
| End the feed at the limit | A sink that resumes meets the limit again |
| Leave changes out, and read them again later | History comes in key order, and is resolved only at its end |
| Hold the rest back, as `Transactions` does | It keeps values too, and one large transaction ends it |

In one run with a write held open, `quarry watch` peaked at 119 MiB after 800,000 keys, 149 after twice as many, and 151 after 8 million.

**Cost.** Past the limit, a read and a write of the file for each change. That run fell from 400,000 changes a second to 110,000.

**Tests.** `TestExactlyTheRepeatsAreDroppedInBoundedMemory` and `TestAKeyThatCannotBeKeptIsAnError`.
