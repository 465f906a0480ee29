package io.weft.client.publish;

import io.weft.protocol.publish.Reports;

/** A broker's lasting refusal, as in {@link Reports}. */
record Refusal(byte code, long value) {}
