# A node that advertised another's address was let in, and clients then hung

**Found by** an independent test of the admin's commands.

**How it showed.** Clients were told of two servers with one address, threw `ArrayIndexOutOfBoundsException`, and their calls never ended.

**Cause.** The client drew an index from the list of servers, and used it in that list without repeats. The root compared a joining node only with the member of its id.

**Fix.** The client removes repeats first. The root's leader refuses a join for as long as another member is up at that address. A node that finds another
process at its own address [stops with the cause](second-process-takes-leaders-seat.md).

**Test.** `MovedNodesTest.twoMembersNeverShareAnAddress`.

**Cost.** A node that takes over a dead one's address under a new id waits until that one has been declared dead.
