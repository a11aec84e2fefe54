# JT4: a renewed program asked by its new limits and was judged by its old

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** After its prefix was widened, a running program was denied the new keys, and a feed that named no keys.

**Cause.** Ranges were filled in from the newest certificate, and sent on connections that had been made with the one before.

**Fix.** When a folder's certificate gets another name, role, prefixes or stores, the connections that were dialled with the old one are closed before anything can use the new one.

**Test.** `TestAProgramHasItsNewKeysAsSoonAsItsCertificateIsRenewed`.

**Cost.** Such a renewal reconnects once. After a narrowing, the program's feeds of the lost keys end then, and not only at the revocation.

**Not chosen.** Closing them from the goroutine that watches the dates. A call just after the renewal could still have been denied, which is final.
