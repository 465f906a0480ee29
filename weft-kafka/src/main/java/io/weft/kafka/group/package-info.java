/** Coordinates Kafka's consumer groups. */
package io.weft.kafka.group;
