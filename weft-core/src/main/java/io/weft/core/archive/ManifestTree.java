package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.host.Steps;
import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The manifest's pages: a B-tree that is never changed in place. An update stores new pages from the leaves that it touches up to a
 * new head, so readers of the old head are undisturbed, and a failed update leaves no trace in the tree.
 */
public final class ManifestTree {
    public static final int FAN_OUT = 128;

    private static final FileEntry.Key LEAST = new FileEntry.Key(0, 0);

    private final Function<Link, CompletableFuture<Page>> pages;

    /** Refers to a page, with the last key and the {@link TopicFilter} of all files below it. */
    @Sized
    public record Link(FileEntry.Key last, long[] topics, StoredFile stored, int bytes, int crc) {}

    /** A leaf has only files, and any other page only children. None is empty. */
    @Sized
    public record Page(List<FileEntry> files, List<Link> children) {
        public Link linkAt(StoredFile stored, int bytes, int crc) {
            FileEntry.Key last = files.isEmpty()
                    ? children.get(children.size() - 1).last
                    : files.get(files.size() - 1).key();
            long[] topics = TopicFilter.union(Stream.concat(
                    files.stream().map(FileEntry::topics), children.stream().map(Link::topics)));
            return new Link(last, topics, stored, bytes, crc);
        }
    }

    /** Lists a file under a key, or with null takes one off. Numbers rise with each edit. */
    @Sized
    public record Edit(
            long number, FileEntry.Key key, @Nullable FileEntry file) {}

    /** The manifest at one moment: a tree, and by key the edits that are not in it yet. */
    @Sized
    public record Version(@Nullable Link head, List<Edit> edits) {}

    /** Files are gone from one series on, up to a key. */
    @Sized
    public record Loss(long firstSeries, FileEntry.Key last) {}

    /** A new tree, and what only the old one referred to. */
    @Sized
    public record Updated(@Nullable Link head, List<StoredFile> freed, List<Loss> losses) {}

    public ManifestTree(Function<Link, CompletableFuture<Page>> pages) {
        this.pages = pages;
    }

    /** The first files of a series after a key, among those whose topics pass a test. */
    public CompletableFuture<List<FileEntry>> scan(
            Version version, FileEntry.Key after, Predicate<long[]> topics, int most) {
        Scan scan = new Scan(
                after,
                topics,
                most
                        + version.edits.stream()
                                .filter(edit -> edit.file == null && edit.key.compareTo(after) > 0)
                                .count());
        return scan.visit(Stream.ofNullable(version.head).iterator())
                .thenApply(ended -> edited(scan.found, version.edits).stream()
                        .filter(scan::wants)
                        .limit(most)
                        .toList());
    }

    /**
     * Stores a tree that has a version's edits.
     *
     * @param lost segments that a recovery gave up before format 5. If there are any, it goes through all pages, and leaves out what lay in them
     * @param isHarmless whether nothing needs some files any more. A missing or damaged page of such files is left out too
     */
    public CompletableFuture<Updated> update(
            Version version, LongSet lost, Predicate<Loss> isHarmless, Function<Page, CompletableFuture<Link>> store) {
        Update update = new Update(lost, isHarmless, store);
        CompletableFuture<List<Link>> top = version.head == null
                ? update.storeLeaves(List.of(), version.edits)
                : update.replace(version.head, LEAST, version.edits);
        return top.thenCompose(update::join)
                .thenApply(head -> new Updated(head.isEmpty() ? null : head.get(0), update.freed, update.losses));
    }

    private static List<FileEntry> edited(List<FileEntry> files, List<Edit> edits) {
        SortedMap<FileEntry.Key, FileEntry> all = new TreeMap<>();
        files.forEach(file -> all.put(file.key(), file));
        edits.forEach(edit -> all.compute(edit.key, (key, old) -> edit.file));
        return new ArrayList<>(all.values());
    }

    private final class Scan {
        final List<FileEntry> found = new ArrayList<>();
        private final FileEntry.Key after;
        private final Predicate<long[]> topics;
        private final long most;

        Scan(FileEntry.Key after, Predicate<long[]> topics, long most) {
            this.after = after;
            this.topics = topics;
            this.most = most;
        }

        boolean wants(FileEntry file) {
            return file.series() == after.series() && file.info().to() > after.to() && topics.test(file.topics());
        }

        /** Gives true if no later page is needed. */
        CompletableFuture<Boolean> visit(Iterator<Link> links) {
            while (links.hasNext()) {
                Link link = links.next();
                if (link.last.compareTo(after) > 0 && topics.test(link.topics)) {
                    return pages.apply(link)
                            .thenCompose(page -> {
                                page.files.stream().filter(this::wants).forEach(found::add);
                                return visit(page.children.iterator());
                            })
                            .thenCompose(ended -> ended || found.size() >= most || link.last.series() > after.series()
                                    ? completedFuture(true)
                                    : visit(links));
                }
            }
            return completedFuture(false);
        }
    }

    /** It reads and stores one page at a time. */
    private final class Update {
        final List<StoredFile> freed = new ArrayList<>();
        final List<Loss> losses = new ArrayList<>();
        private final LongSet lost;
        private final Predicate<Loss> isHarmless;
        private final Function<Page, CompletableFuture<Link>> store;

        Update(LongSet lost, Predicate<Loss> isHarmless, Function<Page, CompletableFuture<Link>> store) {

            this.lost = lost;
            this.isHarmless = isHarmless;
            this.store = store;
        }

        /** The pages that take the place of one, whose keys lie after {@code before}. */
        CompletableFuture<List<Link>> replace(Link link, FileEntry.Key before, List<Edit> edits) {
            if (edits.isEmpty() && lost.isEmpty()) {
                return completedFuture(List.of(link));
            }
            freed.add(link.stored);
            Loss loss = new Loss(before.series(), link.last);
            if (link.stored.segments().anyMatch(lost::contains)) {
                losses.add(loss);
                return storeLeaves(List.of(), edits);
            }
            return pages.apply(link)
                    .exceptionallyCompose(thrown -> !Steps.cause(thrown).isPassing() && isHarmless.test(loss)
                            ? completedFuture(new Page(List.of(), List.of()))
                            : failedFuture(thrown))
                    .thenCompose(page -> page.children.isEmpty()
                            ? storeLeaves(page.files, edits)
                            : inTurn(page.children.size(), child -> replaceChild(page.children, child, before, edits))
                                    .thenCompose(this::storeParents));
        }

        private CompletableFuture<List<Link>> replaceChild(
                List<Link> children, int child, FileEntry.Key beforeAll, List<Edit> edits) {
            FileEntry.Key before = child == 0 ? beforeAll : children.get(child - 1).last;
            List<Edit> its = edits.stream()
                    .filter(edit -> edit.key.compareTo(before) > 0)
                    .filter(edit -> child == children.size() - 1 || edit.key.compareTo(children.get(child).last) <= 0)
                    .toList();
            return replace(children.get(child), before, its);
        }

        CompletableFuture<List<Link>> storeLeaves(List<FileEntry> before, List<Edit> edits) {
            List<FileEntry> files = new ArrayList<>();
            for (FileEntry file : edited(before, edits)) {
                if (file.stored().segments().anyMatch(lost::contains)) {
                    losses.add(new Loss(file.series(), file.key()));
                    freed.add(file.stored());
                } else {
                    files.add(file);
                }
            }
            return storeEvenly(files, some -> new Page(some, List.of()));
        }

        /** Adds levels until one page is left at most. */
        CompletableFuture<List<Link>> join(List<Link> links) {
            return links.size() <= 1
                    ? completedFuture(links)
                    : storeParents(links).thenCompose(this::join);
        }

        private CompletableFuture<List<Link>> storeParents(List<Link> links) {
            return links.size() == 1 ? completedFuture(links) : storeEvenly(links, some -> new Page(List.of(), some));
        }

        private <T> CompletableFuture<List<Link>> storeEvenly(List<T> items, Function<List<T>, Page> toPage) {
            int count = (items.size() + FAN_OUT - 1) / FAN_OUT;
            return inTurn(
                    count,
                    page -> store.apply(toPage.apply(
                                    items.subList(page * items.size() / count, (page + 1) * items.size() / count)))
                            .thenApply(List::of));
        }

        private CompletableFuture<List<Link>> inTurn(int count, IntFunction<CompletableFuture<List<Link>>> step) {
            List<Link> all = new ArrayList<>();
            CompletableFuture<?> done = completedFuture(true);
            for (int i = 0; i < count; i++) {
                int number = i;
                done = done.thenCompose(earlier -> step.apply(number)).thenAccept(all::addAll);
            }
            return done.thenApply(last -> all);
        }
    }
}
