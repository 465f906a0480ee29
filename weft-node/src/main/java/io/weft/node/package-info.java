/** A node's process: its files, settings, memory and security. */
package io.weft.node;
