# In a full cluster, the HTTP user with the most connections took nearly all of its node's share

**Fixed.** Found by [a reading of rights and quotas](../leads/users.md), and then staged.

**How it showed.** On thin simulated links, a user with 20 connections got a sixth of what one with 120 did. On a real node, one user's bodies filled the memory for requests, and another's POST got 503.

**Cause.** A node publishes for all its HTTP users through one client, in the order of arrival. The brokers saw one user, and the memory had no owner.

**Fix.** While several users have posted within a minute, [each has a window](../http-users-shares.md) of batches under way, and none may add to its bodies once they have more memory than is left. The node asks the brokers for a share for each busy user, as a Kafka listener does.

**Test.** `UserSharesTest.aUserGainsNothingByMoreConnections`, and `UsersApartTest.oneUserLeavesMemoryToOthersBodies` on a real node. Both fail without the fix.

**Cost.** Beside other users, one has about 2 MiB under way at a node, or 100 MB a second if a commit takes 20 ms. It gets 503 from about half of the memory on. A user that keeps less than its window under way gets less than an equal share.
