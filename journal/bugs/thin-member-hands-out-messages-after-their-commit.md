# A Python or Node.js member handed out messages that its successor had committed

**Fixed.** An independent test of the clients saw it once, under pauses and evictions: five messages came 1 to 3 s after a commit of them had been flushed. That run was not traced. A scripted node shows the cause below in both clients.

**Cause.** The node holds the membership, and the client reads ahead. If the node is paused or cut off, the group drops the member after 5 s, but the client handed out its queue until it had heard nothing for 10 s.
A client that was paused itself could hand out a message before it read the `lost` notice in its socket.

**Fix.** A member hands nothing out once it has read nothing for its session timeout, until more comes. So it keeps the promise of Java's member.
Slots that were revoked with work in hand are also reported as lost if the stream then breaks. They were reported to nobody.

**Tests.** "a member that is out of touch hands nothing out" and "revoked slots with work in hand are lost with the stream", in both clients' tests.

**Cost.** One reading of the clock for each message. The lease is at least 2.5 s, since a healthy stream can be silent for 2 s.
