/** Topics as the root keeps them, how they are changed, and how their table is followed. */
package io.weft.protocol.topic;
