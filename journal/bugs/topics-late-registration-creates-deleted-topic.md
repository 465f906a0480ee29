# A late copy of a broker's registration creates a deleted topic again

**Fixed.** A review of the manual found it, which admitted it.

A broker's request to register a topic can arrive a second time, long after its message was ordered. If the topic had been deleted by then, it came back empty, with no settings.

**Cause.** The request said nothing of when it was sent.

**Fix.** It names its sender's view, and the root tells a sender that had not heard of the deletion to ask again.

**Test.** `LateRegistrationTest.aLateCopyDoesNotCreateADeletedTopicAgain`.

**Cost.** A message that reaches a broker before the news of a deletion waits 50 ms more. A client's own late `UseTopics` still creates the topic, as its late message would.
