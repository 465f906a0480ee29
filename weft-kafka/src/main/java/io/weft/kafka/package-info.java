/** A listener that speaks Kafka's protocol, as a client of the cluster. */
package io.weft.kafka;
