# Status said ready while the brokers that were up shared a machine

**Found by** an independent test of the admin's commands.

**How it showed.** At f = 1 with brokers on two machines, one machine's only broker was killed. Every publish was lost, while status and `/ready` said ready. A drain could bring the same about.

**Cause.** Status and drains counted brokers, and writers count machines.

**Fix.** Both ask `ReplicaPlacement`, as writers do, and say how many machines are needed. A drain of a node that is down is checked for brokers only, since draining a dead machine's nodes is how a cluster goes on without it.

**Test.** `GoodCopiesTest.statusIsNotReadyWhileTheBrokersThatAreUpShareAMachine`, `aDrainThatWouldLeaveTooFewMachinesUpIsRefused` and `theNodesOfADeadMachineCanBeDrainedOneByOne`.

**Cost.** The check of drains needs format 3.
