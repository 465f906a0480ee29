/** Publishes what Kafka's producers send. */
package io.weft.kafka.produce;
