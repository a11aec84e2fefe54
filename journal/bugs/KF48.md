# KF48: the sinks' tests did not use the default timeout

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Fix.** They do again. All 17 in `test/` that need no other program passed, on two cores beside four spinning processes. The other changes stay: listing a folder twice is what the manual says to do.
