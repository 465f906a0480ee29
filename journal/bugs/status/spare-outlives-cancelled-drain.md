# A spare took a voter's seat after the drain was cancelled

**Found by** a reading of the code, and then in the simulator.

**How it showed.** A voter was drained while the only spare was slow or out of reach, and the drain was cancelled. The spare took the seat whenever it came free. So did a spare that had been drained itself meanwhile.

**Cause.** `VoterReplacer` called a spare, and nothing took the call back.

**Fix.** At each tick it tells the consensus to keep every voter but the one that it moves. That ends the call, and removes a learner that waits for the seat of such a voter, if
that voter runs. A vacant seat is still filled and an overlap still ends, so the quorum never waits on this. Removing a learner is the step that a silent or passed-over one already gets.

**Test.** `CancelledDrainTest`, all of whose four cases failed.

**Cost.** A spare that is sent away must catch up again if it is called again. A move can still complete within half a second of the cancel.
