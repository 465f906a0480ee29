/** The format of the archive's files: writing, reading and merging them, wherever they are kept. Start at {@link io.weft.core.archive.file.Footer}. */
package io.weft.core.archive.file;
