/** Admits batches, has them stored, and describes them to their shards. */
package io.weft.core.broker;
