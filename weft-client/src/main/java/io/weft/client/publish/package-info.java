/** Batches, numbers, sends and resends a publisher's messages. */
package io.weft.client.publish;
