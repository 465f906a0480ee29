/** The messages of consumer groups. */
package io.weft.protocol.group;
