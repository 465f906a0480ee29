/** The status, the list of servers, and buckets. */
package io.weft.protocol.front;
