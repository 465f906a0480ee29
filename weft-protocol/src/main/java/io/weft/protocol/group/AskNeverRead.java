package io.weft.protocol.group;

import io.weft.protocol.feed.Filter;
import io.weft.protocol.group.GroupMessages.GroupRequest;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** Asks which of some topics no member of a group can ever have been handed, since none has named them or read without naming any. */
@Tag(0x7E4A19D3)
public record AskNeverRead(String group, List<String> topics) implements GroupRequest<AskNeverRead.NeverRead> {
    public AskNeverRead {
        topics = Filter.checkTopics(topics);
    }

    @Override
    public int release() {
        return 6;
    }

    public record NeverRead(List<String> topics) {}
}
