# Why v0.8.0 is longer than v0.7.0

The aim was a product no longer than e305841f, with this release's features in. **It is 15% longer:** 136,300 lines against 118,400. That counts Go outside tests, examples, benchmarks, experiments and generated protobuf messages.
New features account for most of it. The review expected about 4,400 lines to go, and its steps gave little of that.

| Step | What came of it |
|---|---|
| No code for older programs | [Done](older-programs.md) |
| Old rules in one place | In part. Old commands go through `state/legacy.go`, and the machine's own tests of a version fell from 14 to 5. The tables and the tree keep 102, and moving those means copying about 10,000 lines. The review's saving of 3,050 rested on a second binary, which was declined |
| One package for restores | `replica/restore` exists. The replicated gate stays with the stores' table |
| One quota of memory | [Nothing was merged](../requests/one-quota.md) |
| One way to leave a slow peer | The clients' timers now follow one timeout. Moving relays to the clients' rule was declined unbuilt, since it would add code |
| One check of a drain | The planner judges drains. Above 65,536 copies it is approximate |
| Dividing the feed server | Six packages, of 5,472 lines where one had 5,150 |
| Names | No two packages share one, and the planner left `ops`. Only two of the review's words were replaced: delivery's turns are permits, and asking the servers is a probe |
| Invariants | Stated for the tables, the write path, capture, the frontier and the planner, not for every package |

The manual is under 22,000 words mostly because the stores' protocol and the duties of other languages' clients moved to `proto/`. See [manual](manual.md).
