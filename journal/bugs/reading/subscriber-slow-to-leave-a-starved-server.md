# A subscriber took over a second to leave a server that was short of a processor

**Found by** `SubscriptionTest`, in the simulator, when other changes shifted its timing.

**How it showed.** The subscriber left after 1,016 ms, where a second is promised.

**Cause.** It leaves only after 30 quick echoes from other servers, and asked them only while its own server's very last echo was late. A starved server answers at once when it happens to run, and each such echo held up the comparison.

**Fix.** The others are asked while any of the server's last five echoes was late.

**Test.** `SubscriptionTest.subscribersLeaveASlowServerWithinASecond`.

**Cost.** One late echo causes up to 15 more to other servers, where it caused 3.
