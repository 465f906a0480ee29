/** Questions to the topic index, which counts each topic's messages by partition and by slot. */
package io.weft.protocol.topicindex;
