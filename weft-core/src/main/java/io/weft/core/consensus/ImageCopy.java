package io.weft.core.consensus;

import io.weft.core.consensus.Messages.FetchImage;
import io.weft.core.consensus.Messages.ImagePage;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies another voter's image a page at a time, on a connection of its own so that no append waits behind it. */
final class ImageCopy {
    private final Session session;
    private final Consumer<@Nullable Image> onDone;
    private final List<Change> changes = new ArrayList<>();

    private ImageCopy(Session session, Consumer<@Nullable Image> onDone) {
        this.session = session;
        this.onDone = onDone;
    }

    /** {@code onDone} gets null if the copy failed. */
    static void fetch(Loop loop, String address, Consumer<@Nullable Image> onDone) {
        new ImageCopy(Session.connect(loop, new Endpoint(address, Service.RAFT), new Routes()), onDone).next();
    }

    static void serve(FetchImage request, Reply<ImagePage> reply, Supplier<@Nullable Image> source) {
        List<Change> changes = reply.session().attachment(session -> new ArrayList<>());
        Image image = request.from() == 0 ? source.get() : null;
        if (image != null) {
            changes.clear();
            changes.addAll(image.changes());
        }
        if (request.from() < 0 || request.from() >= changes.size()) {
            reply.fail(Failure.Code.UNAVAILABLE, "this node has no log to copy");
            return;
        }
        List<Change> page = Change.page(changes, request.from());
        reply.send(new ImagePage(page, request.from() + page.size() == changes.size()));
    }

    private void next() {
        session.call(new FetchImage(changes.size()), Times.READING_CALL_NS, this::onPage, failure -> finish(null));
    }

    private void onPage(ImagePage page) {
        changes.addAll(page.changes());
        if (page.last()) {
            finish(Image.of(changes));
        } else {
            next();
        }
    }

    private void finish(@Nullable Image image) {
        session.close();
        onDone.accept(image);
    }
}
