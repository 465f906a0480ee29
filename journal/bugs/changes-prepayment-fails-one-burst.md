# One burst of sixty Java producers gets half of the quota, and a quarter of its records expire

**Fixed.** Found by an independent test of [a fix for floods](rights-kafka-flood-fails-stored-records.md), which had caused it. No release had it.

**Cause.** Each of 180 connections paid for five more requests, whether or not it had them.

**Fix.** That change was [undone](changes-prepayment-fails-producers-below-quota.md), so the flood's bug is open again. The project has no test of this case.
