# TI4: a restart after a reset makes an outdated copy good (open)

**Found by** a model acting as a tester of the fixes.

**How it showed.** A node with an outdated copy restarted after a reset, while the true leader was down. It served an old value, and the true leader could then be removed without `--give-up-keys`.

**Cause.** Only the process remembers that a region was outdated ([TF6](TF6.md)). The next one is told that its report was saved, serves the region, and stops naming it as kept.

**Not fixed**, and no fix was tried. The rivals belong on the node's disk, which needs a new method of `Engine`. Or a node could read the copies that it last named before its first report, but those name no rival, so it would wait for every store that is down.
