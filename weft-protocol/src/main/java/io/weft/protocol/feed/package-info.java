/** Filters, and the messages by which relays feed readers. */
package io.weft.protocol.feed;
