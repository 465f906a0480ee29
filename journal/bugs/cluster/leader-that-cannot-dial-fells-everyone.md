# A node that could not dial was elected, and declared all healthy nodes dead again and again

**Found by** an independent test of the core, with a firewall rule that drops outgoing SYNs.

**How it showed.** With f = 2, a former leader lost the means to dial, and the leader was killed. The former one won the election on its lasting connections,
declared the three healthy nodes dead 43 times in 55 s, and led until the rule was removed. Most publishers failed to open.

**Cause.** A new leader opens new connections for its pings, and its word is enough after four timeouts. The barrier, which should show that it is not itself cut off,
passes on Raft's lasting connections. The `DialCheck` reached nobody, and so found nobody.

**Fix.** When the barrier has passed, the leader counts the voters to which its pings have a connection. If they are no majority, some voter that has just answered the barrier
cannot be dialed from here. It then gives only verdicts with two witnesses, and hands over where it would have given one alone. This only withholds verdicts and moves the lead, so it changes no answer.

Connections are counted, and not answers to pings, because a voter that has restarted answers none until it has joined. Slow joins after a cold start would then move the lead.

**Test.** `NewConnectionsTest.aNodeThatCannotDialAndIsElectedHandsOverAndFellsNobody`.

**Cost.** Such a node leads for four timeouts. If no voter can dial after an election, the lead moves that often, where all nodes used to be declared dead that often.
A voter that is declared dead is not pinged, so a leader that needs it for its majority waits for it to join again before it gives a verdict alone.
