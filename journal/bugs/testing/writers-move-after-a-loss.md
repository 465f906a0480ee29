# Writers left more replicas after a loss than their test allows

**Found by** `UnevenBrokersTest`, after unrelated changes had moved its timing.

**How it showed.** With two of 24 brokers lost near capacity, writers left a replica 20 times, where 20 counts as a storm. Nine seeds gave 14 to 20, and 14 to 21 at a0de73b.

**Cause.** A lost broker's load falls on the others. For a few seconds several of them seem slow, and a writer left them as readily as at any other time.

**Fix.** For 5 s after a broker has been declared dead, it counts as one more avoided replica, which quadruples a writer's tolerance. The nine seeds now give 12 to 16.

**Test.** `UnevenBrokersTest.moreThanTheBrokersCanTakeQueuesAndIsNotSentAgain`, unchanged.

**Cost.** A replica that turns slow in those 5 s is left later. Its overdue bytes are still written elsewhere meanwhile.

**Tried and failed.** Counting only a writer's own lost replicas gave 15 to 20. The test's seed passed with it, but by chance.
