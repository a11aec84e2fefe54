# MN5: certificates written to "." all had one owner

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** Two subscribers each ran `quarry certs subscriber .`, and one could take over the other's subscription.

**Cause.** The name was the last part of the path as typed.

**Fix.** It is the last part of the absolute path.

**Cost.** A certificate that is renewed gets its true name, so an administrator must give it the subscriptions that "." owns.

**Test.** `TestACertificateIsNamedAfterItsFolderHoweverThatIsTyped`.
