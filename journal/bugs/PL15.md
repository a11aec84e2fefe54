# PL15: a removed node that was cut off served old values

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A read gave a value that had been overwritten 10 s before.

**Cause.** Reads never asked whether the store had been fenced.

**Fix.** A read takes a timestamp, as a write does. That costs a round trip, and all reads while the replicas cannot be reached. A lease would not do, since a process at the same address is fenced at once.

**Test.** `TestNodeConforms/ownership`, with the planted bug `node-7-read-past-the-fence`.
