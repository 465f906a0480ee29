/** Questions about how many messages groups have left to read, have lost, and topics have had. */
package io.weft.protocol.lag;
