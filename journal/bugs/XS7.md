# XS7: a folder had a file that was not for its readers

**Found by** a model acting as a tester, on the programs of 0f354bad.

**How it showed.** A reader of every file met `.marked`, with a bare number.

**Cause.** cca0c3fb kept the last marker's timestamp in a file.

**Fix.** `.marked` is a folder, and the timestamp is the name of an empty folder in it.

**Cost.** No release wrote the file. A folder written by a build that did needs it deleted.

**Test.** `TestEveryFileInAFolderIsForItsReaders`.
