# LI3: subscribers took a feed server's last descriptors

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Under a limit of 256 open files, waiting subscribers took the descriptors of two stores that restarted. The server never reached those again, and logged nothing.

**Cause.** Only replicas limited their connections, and a failed accept was silent.

**Fix.** A port with `KeepBack` admits callers only while there are descriptors. The others stay in the lobby, which bounds them, for long enough to be refused or to ask for the server's status. A feed server keeps two back for each store and peer, and always admits a peer's relay. A failed accept is logged.

**Cost.** A low limit serves fewer subscribers than it seemed to: about 100 at 256.

**Test.** `TestClientsLeaveAServerDescriptorsForItsOwnDials`, `TestCallersPastTheDescriptorsStayInTheLobbyUntilOneLeaves`.
