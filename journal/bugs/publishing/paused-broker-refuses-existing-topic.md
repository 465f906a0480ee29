# A broker that missed a change of topics.max refused a topic that exists

**Found by** an independent test of ordering.

**How it showed.** While one node was paused the quota was raised, used and put back. That broker then refused the new topic for
good.

**Cause.** A lane kept the root's word that the quota was reached until it saw a change, and a node that catches up skips views.

**Fix.** That word is good for one second from when it was asked for. After that a batch with an unknown topic is answered `BUSY`
while the root is asked again, so a broker that is cut off refuses nothing.

**Test.** `TopicQuotaTest.aBrokerThatMissedAHigherQuotaTakesTheTopicThatWasCreatedUnderIt`.

**Cost.** While refused topics keep coming, each lane sends the root one command a second, whose reply lists all topics. With no
root, such a message is lost at its timeout and not at once. A refusal can still be up to a second out of date.
