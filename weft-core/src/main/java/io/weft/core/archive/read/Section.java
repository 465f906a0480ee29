package io.weft.core.archive.read;

import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.Footer.Block;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The blocks that a read wants of one section of a file. Their positions are interleaved, so it needs all at once.
 *
 * @param first their lowest position
 * @param bytes their expanded size
 */
record Section(ArchiveFile file, Footer footer, List<Block> blocks, long first, long bytes) {
    static Stream<Section> of(ArchiveFile file, Footer footer, Predicate<Block> wanted) {
        return Footer.sections(footer.blocks().stream().filter(wanted)).stream()
                .map(blocks -> of(file, footer, blocks));
    }

    Section forKeys() {
        return of(file, footer, blocks.stream().map(Block::forKeys).toList());
    }

    static Section of(ArchiveFile file, Footer footer, List<Block> blocks) {
        return new Section(
                file,
                footer,
                blocks,
                blocks.stream().mapToLong(Block::first).min().orElseThrow(),
                blocks.stream().mapToLong(Block::plainBytes).sum());
    }
}
