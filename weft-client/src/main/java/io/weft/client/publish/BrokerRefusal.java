package io.weft.client.publish;

import io.weft.protocol.publish.BrokerOutcomes;

/** A broker's lasting refusal, as in {@link BrokerOutcomes}. */
record BrokerRefusal(byte code, long value) {}
