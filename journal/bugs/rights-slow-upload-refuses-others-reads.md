# One slow HTTP upload made a node refuse every other user's reads

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** While a body of 8 MB arrived, 38 of another user's 76 reads got 503.

**Cause.** A read was admitted only while less than half of `http_requests` was in use, bodies included.

**Fix.** Reads have their half whatever bodies hold, and count against no lone body. Small bodies have a quarter more room than large ones.

**Test.** `UsersLimitsTest.aSlowUploadRefusesNoOtherRequest`.

**Cost.** The share can be passed by three quarters, which is 7 MiB on the smallest node.
