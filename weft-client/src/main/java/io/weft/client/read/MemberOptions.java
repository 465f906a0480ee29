package io.weft.client.read;

import java.util.function.LongSupplier;

/**
 * The settings that only a group's member has, as {@link io.weft.client.ReaderBuilder} describes them.
 *
 * @param host empty for the address that its node sees
 * @param clientIdleNs for how long the client of a gateway has done nothing
 */
public record MemberOptions(String name, String host, long pollTimeoutNs, LongSupplier clientIdleNs, boolean counts) {}
