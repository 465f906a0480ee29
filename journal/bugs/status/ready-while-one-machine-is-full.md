# Status said ready while one of f+1 machines was full

**Found by** an independent test of storage.

**How it showed.** Two machines had two nodes each, and one machine's disk was full. Every publish was lost as full, and status said ready.

**Cause.** Status was content with room on any f+1 brokers.

**Fix.** It asks brokers until those with room are enough by the writers' test. A broker whose disk has failed or hangs says so at once.

**Test.** `GoodCopiesTest.statusIsNotReadyWhileTheBrokersWithRoomShareAMachine`.

**Cost.** None.
