/** The transport, on Netty. */
package io.weft.protocol.net.netty;
