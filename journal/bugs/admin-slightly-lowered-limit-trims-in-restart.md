# A slightly lowered limit trimmed the log at once if the broker with room was restarting

**Fixed.** An independent test of the operator's tools found it: up to 9,491 of 40,000 messages went.

**Cause.** The size of an excess decided whether it came from a lowered limit, and only such a one waited for brokers that were away.

**Fix.** [An excess waits](../excess.md) if it was there when the limit was set or the leader began. What a load adds waits too, for a broker with a higher limit. In the simulator that case had lost 1,753 of 2,000 messages.

**Tests.** `ExcessTest.aSlightlyLoweredLimitWaitsForABrokerThatIsAway` and `whatIsPublishedDuringARestartWaitsToo`.

**Cost.** The broker stays over its limit while the other is away.
