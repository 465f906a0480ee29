/** What the log holds of each topic and partition, for bounds, lag and rates. */
package io.weft.core.summary;
