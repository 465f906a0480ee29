# A command showed only that its first server was down, and not why the others refused

**Found by** an independent test of the operator's tools.

**How it showed.** With TLS, node 1 stayed down after a power cut. `weft status` said "nothing listens there", and hid the other nodes' advice to use a node's certificate.

**Cause.** A command that tries its servers in turn kept the first failure.

**Fix.** It shows the first refusal of a node that it reached, if there is one.

**Test.** `SecurityTest.aRefusalIsShownThoughTheFirstServerIsDown` failed before.

**Cost.** None.
