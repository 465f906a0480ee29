# If the first server's certificate was bad, no new client got in

**Fixed.** An independent test of clients' records found it, with an expired certificate, and with another cluster's node at a dead node's address.

**Cause.** A failed check of the server's certificate was `DENIED`, like a refusal of the client's credentials, and so ended the call.

**Fix.** `UnprovenServer` tells such failures apart. A new client fails with one only when every address has given one. A client that has met a node takes it for an unreachable node, on all its connections, so readers and members go on too.

**Test.** `SecurityTest.aServerThatCannotProveItselfIsPassedOver`. The part for running clients has no test: the independent test could not make them fail.

**Cost.** A client with the wrong authority tries each address once. If one of them is down, it tries until its timeout, and the error then names both causes.
