/** Stores records on f+1 replicas, and goes around those that are late. */
package io.weft.core.writer;
