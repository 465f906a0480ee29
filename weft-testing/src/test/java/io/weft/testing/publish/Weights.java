package io.weft.testing.publish;

import io.weft.protocol.net.FrameType;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;

/** Keeps a light load spread over the brokers, as a heavy one is. */
public final class Weights {
    private Weights() {}

    /** Takes the lane's weight out of a frame on its way. */
    public static Verdict zero(Frame frame) {
        if (frame.type() == FrameType.OUTCOMES) {
            frame.body().setInt(BrokerOutcomes.HEADER_BYTES - Integer.BYTES, 0);
        }
        return Verdict.DELIVER;
    }
}
