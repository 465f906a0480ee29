/*
 * A shard's takeover, with pipelined slices (core.shard and core.root.SliceLedger).
 *
 * One publisher sends batches, and may give any of them up. Each slice holds one record, which orders or skips the next
 * batch. Requests and proposals may be lost, repeated and reordered. The root starts a new generation whenever it
 * likes, and a deposed owner never finds out. A new owner loads a checkpoint and replays the slices after it.
 *
 * pass:
 * fail: -DNO_FENCE
 * fail: -DANY_TURN
 * fail: -DREPEAT_IS_NEW
 * fail: -DPARTIAL_REPLAY
 * fail: -DEARLY_ANSWER
 * fail: -DEARLY_CHECKPOINT
 */
#define BATCHES 4
#define GENERATIONS 3

mtype = { ordered, skipped };

/* The root. Record i of the log must be about batch i: once each, and in the publisher's order. */
mtype log[BATCHES];
byte length;
byte generation;
byte turn;
byte firstEpoch[GENERATIONS];
byte checkpoint, replayFrom; /* the next batch as of the checkpoint, and the first record that it leaves out */

mtype told[BATCHES];

inline answer(b, outcome) {
    assert(told[b] == 0 || told[b] == outcome); /* never both a position and lost */
    told[b] = outcome
}

#ifdef NO_FENCE
#define CURRENT true
#else
#define CURRENT (generation == me)
#endif

#if defined(ANY_TURN)
#define IN_TURN(s) (s >= turn)
#elif defined(REPEAT_IS_NEW)
#define IN_TURN(s) (s <= turn)
#else
#define IN_TURN(s) (s == turn)
#endif

/* The proposal of slice s reaches the root, or the grant for it, first or repeated, reaches the shard. */
#define SLICE(s) \
    :: d_step { s < sealed && CURRENT && IN_TURN(s) -> \
        assert(first + s == length); \
        log[length] = slice[s]; length++; turn++; granted = granted | 1 << s } \
    :: d_step { s == answered && (granted & 1 << s) -> \
        assert(log[first + s] == slice[s]); \
        answer(first + s, slice[s]); answered++ }

inline seal(record) {
    slice[sealed] = record;
#ifdef EARLY_ANSWER
    if
    :: record == skipped -> answer(first + sealed, skipped)
    :: else
    fi;
#endif
    sealed++
}

proctype shard(byte me) {
    mtype slice[BATCHES];
    byte first, replayed, sealed, granted, answered;

    /* A standby may load long before its generation begins. */
    d_step { first = checkpoint; replayed = replayFrom }
end_standby:
    do
    :: d_step { replayed < length && (generation < me || replayed < firstEpoch[me]) -> replayed++; first++ }
#ifdef PARTIAL_REPLAY
    :: generation >= me -> break
#else
    :: generation >= me && replayed >= firstEpoch[me] -> break
#endif
    od;
end_owner:
    do
    :: d_step { first + sealed < BATCHES -> seal(ordered) }
    :: d_step { first + sealed < BATCHES -> seal(skipped) }
    SLICE(0) SLICE(1) SLICE(2) SLICE(3)
    /* The root takes a checkpoint from any generation, if it is a later one. */
#ifdef EARLY_CHECKPOINT
    :: d_step { replayed + answered > replayFrom -> checkpoint = first + sealed; replayFrom = replayed + answered }
#else
    :: d_step { replayed + answered > replayFrom -> checkpoint = first + answered; replayFrom = replayed + answered }
#endif
    od
}

init {
    atomic { run shard(0); run shard(1); run shard(2) }
end:
    do
    :: d_step { generation + 1 < GENERATIONS -> generation++; turn = 0; firstEpoch[generation] = length }
    od
}
