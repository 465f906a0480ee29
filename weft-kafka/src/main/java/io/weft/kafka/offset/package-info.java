/** Kafka's offsets, as the topic index counts them. */
package io.weft.kafka.offset;
