package io.weft.client;

/**
 * The outcome of {@link Weft#publishIf}. After a conflict, the call's messages are not in the log and never will be.
 *
 * @param position that of the call's first message, or after a conflict that of the key's last message
 */
public record Decision(boolean isConflict, long position) {}
