/** Index entries, and the messages by which readers follow them. */
package io.weft.protocol.index;
