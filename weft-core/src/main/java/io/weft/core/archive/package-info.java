/** The archive: archivers that copy the log into files, and the root's record of those. Start at {@link ArchiveRegistry}. */
@NullMarked
package io.weft.core.archive;

import org.jspecify.annotations.NullMarked;
