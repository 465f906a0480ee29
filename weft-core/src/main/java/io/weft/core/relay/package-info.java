/** Caches ordered bytes, and feeds them to readers. */
package io.weft.core.relay;
