/** Kafka's topics, their settings and metadata. */
package io.weft.kafka.topic;
