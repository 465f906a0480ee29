/** The messages between publishers and brokers. */
package io.weft.protocol.publish;
