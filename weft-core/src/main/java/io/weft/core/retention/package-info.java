/** The one way in which the log is trimmed, for retention and for an admin. */
package io.weft.core.retention;
