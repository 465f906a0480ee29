# A node that was cut off honoured revoked tokens for as long as that lasted

**Found by** a reading of the manual's exceptions and of the project's history.

**How it showed.** By reading: a node that could not reach the root went on with its copy of the users.

**Cause.** The copy had no end.

**Fix.** `Authenticator` believes its copy for 15 s from when it last asked the root and was answered. Then it ends its users' connections as unavailable, and admits
nobody until the root answers. `weft admin revoke` now also refuses a CA's certificate, for which it reported success and ended nobody's access.

**Test.** `CutOffRevocationTest`, and `KafkaLoginTest.revokingACaIsRefused`.

**Cost.** When the root has no leader for 15 s, users cannot read either, on a cluster with TLS.

**What stays, and why.** A node without a root cannot learn that another node's key is revoked, and it must take nodes' keys then, or no root could form.
A restored cluster has its backup's users, since nothing later survives. A certificate proves a name, so it works for a new user of that name
unless its key is revoked: that is how such a user's rights are changed. The manual states all three.
