# NK2: a refused start destroyed the log that was put back

**Found by** a model acting as tester, on the fix of JW4. v0.8.0 has it too.

**How it showed.** node and raftstore lacked only their newest log, and were rightly refused by their marks. Once the file was back, the next start deleted it.

**Cause.** Pebble had been opened for writing before the replicas had judged the folder, and had numbered its files past the missing one.

**Fix.** A folder that has data is only read until the store's first write. The kits' rules ask for that.

**Test.** The subtest `files` of both examples puts the newest file back after three refusals.
