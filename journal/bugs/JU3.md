# JU3: the manual's steps to a new authority destroyed the old one

**Found by** a model that followed the manual as a new user.

**How it showed.** Run a second time, or beside a folder `certs/reader`, the block's first command was refused. The rest went on, emptied every holder's `ca.crt`, and deleted the only authority.

**Cause.** No line depended on the one before. The test of the manual runs it under `set -e`, as no terminal does.

**Fix.** Each step runs only if the last succeeded, in `issue` too. The authorities are read before any file is written. The new one is made beside a fresh folder, and the old one is moved aside. The new one keeps a fixed name, so that a repeat after a failure goes on with it: with a fresh name, holders that had already moved would be shut out.

The manual's other blocks were read for the same. They only append to logs, and move folders aside.

**Test.** `TestTheStepsToANewAuthorityCanBeRepeatedAndDestroyNothing` runs the block as printed, without `set -e`: twice, and failing at its first step and at its third.

**Cost.** Each run leaves two small folders.
