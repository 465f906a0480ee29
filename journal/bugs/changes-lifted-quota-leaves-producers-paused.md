# Java producers stay paused for up to 22 s after their quota is lifted

**Fixed.** Found by an independent test of [a fix for floods](rights-kafka-flood-fails-stored-records.md), which had caused it. No release had it.

**Cause.** The pause was reckoned at the old rate, and nothing could end it.

**Fix.** That change was [undone](changes-prepayment-fails-producers-below-quota.md), so the flood's bug is open again. The project has no test of this case.
