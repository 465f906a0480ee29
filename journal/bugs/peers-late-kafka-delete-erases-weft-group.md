# A late `DeleteGroups` erases the commits of a newer group of Weft's readers

**Fixed.** Found by an independent test of late requests.

**How it showed.** The deletion timed out at a paused listener, and was repeated. The group read and committed again, and the listener woke and deleted it.

**Cause.** One of Weft's own groups has no coordinator, so nothing checked the request's age.

**Fix.** [`LateChanges`](peers-late-kafka-admin-call-erases-topic.md) screens it like any other change, at the same cost.

**Test.** `KafkaLateChangesTest.aDeletionThatLayInAPausedListenerIsNotMade` tests that rule, with a topic.
