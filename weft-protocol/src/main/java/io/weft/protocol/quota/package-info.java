/** What each user may publish and read on one node. The node's roles and its Kafka listener draw on the same accounts. */
package io.weft.protocol.quota;
