# A crowd with connections of its own made a lane collapse

**Fixed.** Found by `bench/point --workload own-connections`, which carried 180,000 to 280,000 messages a second where release 0.5 carried 380,000. No release had it, and no data was at risk.

**Cause.** Since a lane writes copies on its own loop, a batch needs five of its turns, and a turn read all of a crowd's sockets. Storing then took 50 ms, so credit closed, and asking for it added packets.

**Fix.** A lane serves its other input after every 32 publishers' sockets, and a broker opens further lanes for a crowd. [The journal](../lanes-for-a-crowd.md) has the figures.

**Test.** `InterludesTest` and `CrowdLanesTest`.
