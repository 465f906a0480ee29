# An HTTP request in a node's first moments was answered with a binary frame

**Fixed.** Found by a script that polled a starting node. The same code is in release 0.5.

**How it showed.** The answer was Weft's own "malformed HELLO", which no HTTP client can read.

**Cause.** The port opened before the HTTP handler was made, and until then took every socket for one of Weft's own.

**Fix.** A listener gets its handler before it binds.

**Test.** `FirstMomentsTest`.

**Cost.** The port opens later by the time that the handler takes to make.
