/** What the parts of the Kafka listener share. */
package io.weft.kafka.common;
