/** Serves Kafka's partitions from the one log. */
package io.weft.kafka.fetch;
