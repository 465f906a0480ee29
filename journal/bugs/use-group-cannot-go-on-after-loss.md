# After a loss in the archive, `weft read --group` had no way to go on

**Fixed.** Found by an independent test that followed the manual.

**How it showed.** A reset to the position that the error named gave the same error.

**Cause.** No option accepted a loss at a position.

**Fix.** `--to` and `--from` take `kept:POSITION`, and the error gives the command.

**Test.** `GoingOnTest.theCommandThatAGroupIsToldToRunLeadsToAllThatIsKept`.
