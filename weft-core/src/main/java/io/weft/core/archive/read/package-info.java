/** Serves the archive to readers and to the topic index. Start at {@link io.weft.core.archive.read.ArchiveServer}. */
package io.weft.core.archive.read;
