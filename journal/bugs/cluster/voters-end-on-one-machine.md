# One machine's maintenance left two of three voters on another machine for good

**Found by** an independent test of the operator's tools, on real processes.

**How it showed** Three machines had two nodes each. One was down for 70 s, and its seat went to the second node of another. Status was
healthy afterwards. That machine's failure then stopped the log, and the loss of its disks lost acknowledged messages.

**Cause** A dead voter's seat went to the least close spare, however close that was, and nothing ever spread the voters again.

**Fix** A dead voter's seat no longer goes to a spare that would share its machine with more voters than the dead one did. The voter stays
absent, and status says so. While all voters are up, one that shares a machine or a rack gives its seat to a spare that shares less. That
also mends clusters that are crowded today, and those whose first three nodes are on one machine. A drain takes the best spare there is,
since the operator has asked for it. `survives` in the status counts whole machines, unless all nodes are on one.

**Test** `VoterSpreadTest`. Four of its five cases failed, and the fifth keeps replacements working on a single machine.

**Cost** While a machine is away and the only spares are beside other voters, the root survives no further failure at f = 1, where it used
to survive some. Spreading needs format 3, and may move voters once when an upgrade ends. Reasoned, not measured.
