# ZF5: in the image, a Kafka sink that was far behind kept exiting

**Found by** a model acting as a tester, with `TMPDIR` naming a missing folder.

**Cause.** Since [DD1](DD1.md), a sink keeps keys past 800,000 in a temporary file. The image had no `/tmp`, and its user could make none.

**Fix.** The image has one, which that user owns. The tester's case still fails, since it takes the folder away: the feed then ends with that error, as the manual says.
Keeping the keys in memory instead would have no bound. A container with a read-only root needs a volume there.

**Test.** `deploy/check` looks at the folder's owner. Only that step was run, and no sink in a container.
