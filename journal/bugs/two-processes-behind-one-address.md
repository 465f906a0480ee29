# Two processes behind one address each formed a root with another voter

**Fixed.** Found by a review of the project's records, where it stood as a limit, and then staged in the simulator.

**How it showed.** A voter was paused. The others restarted, and its address led to a second process, which took the seat. Later the address led back. In a partition each process then gave one side a majority,
and a leader passed a read barrier without entries that the other had committed. The same happened when both started at once and the address alternated.

**Cause.** A cold start gives a process its seat's old identity. Voters told processes apart only by their addresses.

**Fix.** [One process holds a seat](../seat-holders.md), and voters heed no other.

**Test.** `SecondProcessTest.behindAnAddressThatLeadsToBothInTurn` and `whenBothStartAtOnceBehindSuchAnAddress`. Seven of their ten cases failed.

**Cost.** Two more round trips in a cold start, one call when a voter joins, and 16 bytes in each of Raft's messages.

**What failed.** With the longer start, `StartWithoutTest` met a voter that only waited for the others' election, and judged the command as if it waited for a voter. Such a node now says that it waits for none.
