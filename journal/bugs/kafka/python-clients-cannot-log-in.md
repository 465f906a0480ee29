# aiokafka and kafka-python 2.0.2 could not log in with a token

**Found by** an independent test of Kafka's consumers.

**How it showed.** On a secure cluster, with the manual's settings, one failed with `UnsupportedVersionError` and the other with `NoBrokersAvailable`.

**Cause.** Both open with version 0 of `SaslHandshake`, after which the token comes as a bare frame. The listener advertised that version and refused it.

**Fix.** It takes that version. The next frame goes through the same check as a `SaslAuthenticate` request, and is answered with an empty frame. As before, a token is invited only over TLS.

**Test.** `KafkaLoginTest.aTokenAfterTheFirstVersionOfTheHandshakeGivesItsRights` and `aWrongOneClosesTheConnection`.

**Cost.** That version has no way to say why a login failed, so the connection just closes, as in Kafka. The node's log has the reason.
