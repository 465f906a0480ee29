# A revoked user's idle HTTP connections stay open, and go on locking others out

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** Ten seconds after a revocation, 747 of the user's 747 kept-alive connections were open, and another user got 503.

**Cause.** `HttpHandler` watched for a revocation only during a request, but a connection holds its place until it closes.

**Fix.** The watch lasts until the connection closes or begins another request. That covers revoked keys too.

**Test.** `UsersApartTest.aRevocationClosesIdleConnections`.

**Cost.** A node with only idle HTTP connections goes on asking the root for its users twice a second.
