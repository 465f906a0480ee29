package io.weft.core.archive.file;

import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which blocks may have a key. A topic's keys are divided among small pages by their CRC-32C, so a search reads one page of each file.
 *
 * @param blocks for each of the CRCs, the number of a block in the footer
 */
@Sized
public record KeyPage(int[] keyCrcs, int[] blocks) {
    private static final int USUAL_KEYS = 1024;

    /** Which of so many pages has a key. */
    public static int numberFor(int keyCrc, int pages) {
        return Math.floorMod(keyCrc, pages);
    }

    public IntStream blocksWith(int keyCrc) {
        return IntStream.range(0, blocks.length)
                .filter(i -> keyCrcs[i] == keyCrc)
                .map(i -> blocks[i]);
    }

    /** There is at least one. */
    static List<KeyPage> divide(IntArrayList keyCrcs, IntArrayList blocks) {
        List<IntArrayList> pages = Stream.generate(IntArrayList::new)
                .limit(1L + keyCrcs.size() / USUAL_KEYS)
                .toList();
        for (int i = 0; i < keyCrcs.size(); i++) {
            pages.get(numberFor(keyCrcs.getInt(i), pages.size())).add(i);
        }
        return pages.stream()
                .map(page -> new KeyPage(
                        page.intStream().map(keyCrcs::getInt).toArray(),
                        page.intStream().map(blocks::getInt).toArray()))
                .toList();
    }
}
