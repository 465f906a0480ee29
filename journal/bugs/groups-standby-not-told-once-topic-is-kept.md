# A standby was not told of its group's trimmed messages

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A standby opened after a trim. Another of its topics was then created with a retention, and it took over in silence.

**Cause.** A member whose topics had no floors or files yet accepted all that was gone, as a new reader does.

**Fix.** A member always takes its group's [marks](../accepted-losses.md).

**Test.** `AcceptedLossesTest.aStandbyAcceptsNothingByOpening`.
