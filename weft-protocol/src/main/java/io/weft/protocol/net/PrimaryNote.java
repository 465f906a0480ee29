package io.weft.protocol.net;

import io.weft.protocol.wire.Sized;
import java.util.List;

/** Ends the WELCOME of a cluster that only serves readers, and says where its log is ordered. */
@Sized
public record PrimaryNote(List<String> addresses) {}
