# Any user's `/metrics` names the other users and their traffic

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** A user with only `--read 'shop.*'` got `weft_user_bytes_total` of `payroll-export`.

**Cause.** `Site` filtered groups and topics, but sent the node's own registry whole.

**Fix.** A series with a `user` label goes only to that user, and to those with `--watch '*'`.

**Test.** `UsersApartTest.onlyAMonitorSeesOtherUsersInTheMetrics`.
