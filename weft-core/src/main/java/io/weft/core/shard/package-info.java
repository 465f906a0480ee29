/** Sequencer shards, which restore each publisher's order. */
package io.weft.core.shard;
