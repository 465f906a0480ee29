package io.weft.core.diagnosis;

/** A part of an acknowledgement's wait that one node alone is to blame for, and the timer in which that node measures it. */
public enum Stage {
    DISK("disk", "weft.store.sync", "a sync of its copies takes"),
    ROOT_LOG("root-log", "weft.root.sync", "a sync of the root's log takes"),
    NETWORK("network", "weft.node.ping.delay", "its link or processor delays answers by");

    final String label;
    final String timer;

    /** A time follows these words. */
    final String words;

    Stage(String label, String timer, String words) {
        this.label = label;
        this.timer = timer;
        this.words = words;
    }
}
