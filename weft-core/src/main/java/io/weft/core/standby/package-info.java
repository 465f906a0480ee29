/** A second cluster that copies this one, serves readers, and can take over. */
package io.weft.core.standby;
