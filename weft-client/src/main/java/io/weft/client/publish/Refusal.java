package io.weft.client.publish;

import io.weft.protocol.publish.BrokerOutcomes;

/** A broker's lasting refusal, as in {@link BrokerOutcomes}. */
record Refusal(byte code, long value) {}
