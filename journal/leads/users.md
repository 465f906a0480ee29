# Suspicions about rights and quotas

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| Streamed POSTs keep to the quota only because none ends | True, and [fixed](../bugs/rights-chunked-posts-pass-the-quota.md) | `UsersLimitsTest.bodiesWithoutALengthEndOneAfterAnother` |
| `weft groups describe` names topics that the user may not see | Fixed [for Kafka's groups](../bugs/rights-describe-names-hidden-topics.md) and [for Weft's](../bugs/rights-describe-names-topics-of-own-groups.md) | `UsersApartTest`, `HiddenFromUsersTest` |
| Fetches and archive reads take their turns before they are charged | Already fixed | `KafkaQuotaTest`, `ThrottledArchiveTest` |
| Subscriptions do the same | True, and [fixed](../bugs/rights-small-gaps.md) | `ReadQuotaTest` |
| An archive read whose reader has left is still served and charged | Already fixed | `ArchiveServer.inQuotaTurn` checks the session |
| Throttled users' waiting reads take all of an archive server's 1,024 places | True, and [fixed](../bugs/rights-small-gaps.md) | `UserPlacesTest` |
| `--group '*'` opens lags and lookups of any topic | Already fixed | Both ask `Principal.maySeeTopic` |
| `lost` and a trim's warning miss a limited group's deleted topic | Already fixed | They use the list that `LimitedLagTest` checks |
| The metric of throttled time names other users | Already fixed | [Every series with a `user`](../bugs/rights-metrics-name-other-users.md) is filtered |
| One user takes all connections through Weft's or Kafka's clients, or all publishers, names or partitions | Fixed | `ConnectionLimitTest`, `SharedLimitsTest`, `KafkaNamesRoomTest` |
| One user takes all groups | True, and [fixed](../bugs/rights-one-user-takes-all-groups.md) | `UsersApartTest.oneUserLeavesRoomForOthersGroups` |
| A revoked key keeps its idle HTTP connections | Already fixed | [One watch](../bugs/rights-revoked-user-keeps-http-connections.md) serves tokens and keys |
| A revoked user's unread `acks=0` records are still stored | True by the code, and meant | Its connections end. Only what the listener had received by then is published, within the quota, as is promised for any close |
| A lowered quota meets a batch that has grown too large for it | True, and not fixed | [A batch under way](../bugs/rights-lowered-quota-loses-lines.md) must fit into the timeout |
| Just after a deletion, a topic that HTTP or Kafka brings back counts for its earlier owner | True, and meant | `TopicEditor.use` keeps the owner if the node names none |
| A user at its quota of topics fills a node's queue of creations | True, and [fixed](../bugs/rights-small-gaps.md) | `SharedLimitsTest` |
| A node's HTTP users get one share of a full cluster together | True, and [fixed](../bugs/rights-one-http-user-crowds-out-others.md) | `UserSharesTest` |
| What a limited HTTP read passes over, a throttled pull's read-ahead, and an old condition's search over HTTP are not charged | True, and meant | `read.rate` bounds what a user's readers receive, and none of these bytes reach them |
| An old condition's search times out under a small `read.rate` | Possible, and meant | The client reads for it, within the quota, and the call reports its timeout. It was not staged |
| A limited reader of thousands of topics cannot resume after a trim | [Already fixed](../bugs/reader-of-many-topics-told-falsely.md) | `ResumeSearch` counts the readable topics in parts, as it does named ones in `WideResumeTest` |
| Wide groups also hide lags from the page, and `weft_group_lost` | False by the code | The page and the metrics take lags and losses from the one `LagSurvey`, whose `Groups.lagsAsync` counts a wide group apart |
| A user with only `--watch` gets an empty `__weft_log`, and no refusal | True, and [fixed](../bugs/rights-small-gaps.md) | `KafkaUsersTest` |
| `topics delete --empty` succeeds without `--admin` if there is nothing to delete | No fault | Nothing is changed, and the command learns only of topics that the user may list |
| A reader with a small `read.rate` gets 1.8 MB at once | Fixed by the code | `FeedLane` cuts a piece to the turn, but not below 128 KiB or one batch. It was not staged at so small a rate |
