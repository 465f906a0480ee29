# Lowering a quota made a running `weft publish` lose lines

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** After a change from 5MB to 200KB, 16,384 lines were reported lost.

**Cause.** Five seconds of the old rate were in the publisher, where each line's timeout ran.

**Fix.** The command's timeout counts from the last acknowledgement. Programs' delivery timeouts are as they were.

**Test.** `UsersLimitsTest.loweringAQuotaLosesNoLineThatIsUnderWay`.

**Cost.** While lines get through, one can wait for longer than `--timeout`.

**What is left.** A batch under way, of up to 960 KiB, must still fit into the timeout at the new quota.
