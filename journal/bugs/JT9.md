# JT9: a restored folder obeyed a revoked administrator

**Found by** a model acting as a tester, with the unchanged programs of v0.8.0.

**How it showed.** The revoked administrator took a profile, and founded a cluster of one voter on the restored state. The true `init` then failed.

**Cause.** Restored state is applied only once a cluster is founded on it, and its revocations came into force no sooner.

**Fix.** A replica reads the revocations from the start of that file before [the gate](../operating/revocation-gate.md) opens. If the file cannot be read, it stays shut and says why.

**Test.** `TestARevokedAdministratorCannotFoundARestoredCluster`.

**Cost.** The tables of the restored state are read once more. The empty replicas beside it know of no revocation until they are members.

**Not chosen.** A file of revocations that `restore` writes beside the state. It is a new format, and folders that v0.8.0 restored would lack it.
