# A client that stopped sending after a whole request got no answer

**Fixed.** Found by a comparison with HTTP's standards.

**How it showed.** A tool such as `nc` closes its side once it has sent all. The node closed the connection, and stored nothing.

**Cause.** The end of input closed the socket.

**Fix.** It now ends only the keep-alive. A body that is cut short gets 400. A `follow` still ends there, so that a member that has gone leaves its group at once.

**Test.** `HttpProxiesTest.aClientThatStopsSendingAfterAWholeRequestGetsItsAnswer`.

**Cost.** A whole POST whose client has gone is stored more often. Its outcome was always unknown.
