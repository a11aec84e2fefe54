# TF8: the conformance suite passed a fenced node that fell back on its clock

**Found by** a model acting as a tester of the rules of ownership.

**How it showed.** The planted bug was caught only by the check of reads, which needs `Inspected`.

**Cause.** The fence followed a restore, after which timestamps lead the clock, so the node's write failed for another reason.

**Fix.** `TestNode/traffic` ends with a fence too.

**Test.** The planted bug `node-7-ignore-the-fence`, which uses the plain clock again.
