package io.weft.client;

/**
 * How many messages a topic has had, trimmed ones included.
 *
 * @param exact false if it may have had more, because part of the log was trimmed before it could be counted. Later messages
 *     are counted all the same
 */
public record TopicTotal(long messages, boolean exact) {}
