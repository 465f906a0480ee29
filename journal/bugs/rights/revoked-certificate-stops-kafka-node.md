# A revoked certificate could stop a node through its Kafka port

**Found by** an independent test of rights and limits.

**How it showed.** A revoked user's first request, of 33 MB, was read and parsed, and the node ran out of heap.

**Cause.** The listener took any certificate of the CA for a login when it chose how large a request may be and how long a socket may idle. It asked
the gate only after parsing.

**Fix.** A connection counts for nothing until the gate has admitted it. When a request over 64 KiB is announced, `Framer` reads no further until
the certificate has been checked. What a parsed request may take from a user who has logged in is [another bug](../kafka/describe-configs-stops-nodes.md).

**Test.** `KafkaLoginTest.aRevokedCertificateIsTurnedAwayBeforeALargeRequestIsRead`, and `aGoodOneMayBeginWithALargeRequest`.

**Cost.** A client with a certificate that asks only for the versions is closed after 30 s, and not 10 minutes.

**Tried and failed.** Checking the certificate right after the TLS handshake was dropped on paper. A client may show one and still log in with a token.
