# A busy writer that was cut off from some brokers sent nothing to the rest

**Fixed.** It cost only time: acknowledgements waited until the cut healed, for 963 ms in `FleetTest`'s partial cut with another seed.

**Wrong guess.** That publishers wait too long for a lane that has stopped. Having them resend sooner gave 956 ms.

**Cause.** A writer on full links bounds what it has under way. What it had sent to two silent replicas counted for good, although it had been stored elsewhere since. The window stayed full with nothing in flight.

**Fix.** Those bytes do not count while a segment without late replicas is open.

**Test.** `SendWindowTest`.
