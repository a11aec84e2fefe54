# What a commit to PostgreSQL proves

## The problem

The table's sink checked its writer and timestamp, and took the rest on trust: that it merged the rows that it had sent, that it could see the table's, that nothing had emptied it, and that the planner and the settings were as at the start.
Each failed in a case of a model acting as a tester. Nothing bounded a wait either.

## Choices

| Question | Ships | Not built, and why |
|---|---|---|
| Were the rows merged? | Count those staged, and the writes made against those due | `MERGE` reports one number in PostgreSQL 15, and cannot say which deletes were due |
| Has something else changed the table? | A total of the rows' hashes, added up at each start, [from time to time beside the merges](../bugs/JU1.md#rows-that-change-under-a-running-sink), and again if the table's files change or it becomes empty | A count misses rows that were put back. A scan at each connection would never end over a poor link. A trigger needs the table's owner |
| Linear time | Look every key up first, then write by `ctid` | With sequential scans off, the planner can still read a whole index for each row |
| Settings | Set in each transaction | A session's would leak through a pooler |
| Silence | Ask over a second connection, and double the wait after each failure | A plain limit ends long merges |
| Connections that keep breaking | An unlogged table, only after two runs that got nowhere | Always using one: truncating it would wait for every `pg_dump`, and dropping it would fail one |

## Cost

`go test -tags thirdparty ./test/thirdparty -run TableRate -rate-dir DIR`: a million changes of 300 bytes, on four cores of a busy machine, v0.8.0 and this in turn.

| Changes a second | v0.8.0 | With the proofs |
|---|---|---|
| The sink | 106,209; 121,009; 85,695 | 72,554; 91,830; 82,052 |
| Plain `COPY` and merge in the same run | 97,388; 129,021; 108,894 | 119,500; 123,390; 93,181 |

So they cost about a fifth of the rate. 200,000 keys reach a table that was vacuumed while empty in under 3 s, where they had not after a minute.
