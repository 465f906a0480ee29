# A proxy's 504 in JSON made a publisher say for certain that a stored message was not stored

**Fixed.** Found by an independent test of the clients for Python and Node.js. A review of Weft's assumptions about other software found the two cases with certificates.

**Cause.** Any JSON with `error` and `message` counted as Weft's own answer, and Fastify's errors have both.

**Fix.** A node marks each error with the header `Weft-Error`. Only that, or the `Weft-History` that 0.6 also sends, makes an answer Weft's. Any other is uncertain, and is repeated if its status says that it may pass.
A table of Weft's codes and statuses would have needed no header, but a proxy can say 503 and "unavailable" too.

Two more failures were misjudged:

| What | Now |
| --- | --- |
| With verification off, Node.js took any failure for a bad certificate, and said that nothing was stored | Only the failure that the distrust caused counts as `untrusted` |
| One node's bad certificate ended a client | It leads to the next node. The error comes at once only if every node has been tried, and none has ever answered this client |

**Test.** In both clients' tests: a proxy's error is never certain, and an untrusted node leads to the next. `GoingOnTest.onlyAnErrorIsMarkedAsWeftsOwn`.

**Cost.** A node of 0.6 marks no error before it has checked the credentials, so a new client reports its 401 as `invalid`, with the node's text.
