package io.weft.core.host;

import org.jspecify.annotations.Nullable;

/**
 * One of the folders of {@code data.dir}.
 *
 * @param folder null if it could not be opened at the start
 */
public record DataDisk(String name, @Nullable Disk folder) {}
