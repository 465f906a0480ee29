# After an outage of a minute, a node's plain HTTP publishing fails until the node is restarted

**Fixed.** Found by an independent test of HTTP.

**How it showed.** Two of three nodes were paused for 60 s while a POST waited at the third. Afterwards 31 of 31 POSTs there got 503.

**Cause.** An unknown outcome ends a publisher for good. `Publishing` replaced its shared one only if the open had failed.

**Fix.** It closes one that has ended, for whatever cause, and opens another. `Publisher.hasEnded` tells.

**Test.** `io.weft.node.http.PublishingTest`.
