# A reader with an end could say that it had finished, though its group had been set back

**Found by** a review of the fix for standbys that never finished.

**How it showed.** A standby saw its group commit up to its end. The active member sought back, committed and left. The standby took over, lost its place
to a third member, and `isFinished()` turned true though the group had committed nothing.

**Cause.** A standby noted once that its group had finished, and never forgot it.

**Fix.** It forgets that whenever it gets slots, and takes no answer to a question that it asked under an earlier assignment. As a standby again, it asks afresh.

**Test.** `MemberLifeTest.aFormerStandbyIsNotFinishedByWhatItsGroupHadCommittedBeforeARewind`.

**Cost.** None. It needs the new client.
