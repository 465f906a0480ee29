/** The topic index: exact counts of each topic's messages at any position. Start at {@code Indexer}. */
package io.weft.core.topicindex;
