# A drained listener keeps its Kafka producers, and they hang when it stops

**Fixed.** Found by an independent test of release 0.5.

**Cause.** It named another listener as each partition's leader, but went on taking batches. So its producers never asked for metadata, and knew no other listener when it stopped.

**Fix.** A listener that is not offered while another is, for whatever cause, refuses batches with `NOT_LEADER_OR_FOLLOWER`. Two seconds later it closes each connection once, after answering what it has read.
That moves the clients that no refusal reaches: idle ones, consumers, those with `acks=0`, whose refused batch would be lost, and kafkajs, which might not repeat one.

| Option | Why it lost |
| --- | --- |
| Only refuse | An idle producer would still know one address when the node stops |
| Only close | A client with old metadata that connects afterwards would stay for five minutes |
| Close at once | The other listeners may not know yet, and a client of a node that gets no new connections has had no chance to ask |
| Refuse every partition that another listener leads | Leadership is advice for idempotent producers, and listeners may disagree for a moment |

**Test.** `KafkaDrainTest`.
