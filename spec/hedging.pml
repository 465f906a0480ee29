/*
 * Hedged writes (core.writer.SegmentWriter, Chunk).
 *
 * A writer appends two records to either or both of two segments, in any order, at any time. The segments share one node:
 * A is on nodes 0 and 1, and B on nodes 0 and 2. Replicas sync prefixes, or never do. Either segment may be closed, at the
 * length of its highest reference, and its copies are then cut to that. closing.pml has the steps of that.
 *
 * Each record is reported once and in order, and whatever is referred to stays on both replicas of its segment.
 *
 * pass:
 * fail: -DMIXED_SETS
 * fail: -DLAST_OFFSET
 * fail: -DREPORT_BOTH
 * fail: -DLAST_REFERENCE
 */
#define RECORDS 2
#define NONE 255

/* By segment * RECORDS + record: its end in that segment, or 0. */
byte placed[2 * RECORDS];
/* By segment * RECORDS + offset: the record that is there. */
byte content[2 * RECORDS];
/* By segment * 2 + replica. */
byte synced[4];
byte written[2], length[2];
bool closed[2];
byte lastEnd[RECORDS];
byte reports[RECORDS];
byte referredSegment[RECORDS] = NONE, referredEnd[RECORDS];
byte oldest;

#define END(s, r) placed[s * RECORDS + r]
#define HAS(s, replica, r) (END(s, r) > 0 && synced[s * 2 + replica] >= END(s, r))

#ifdef MIXED_SETS
#define WHOLE(s, r) (HAS(s, 0, r) && (HAS(s, 1, r) || HAS((1 - s), 1, r)))
#else
#define WHOLE(s, r) (HAS(s, 0, r) && HAS(s, 1, r))
#endif

#ifdef LAST_OFFSET
#define REPORTED_END(s, r) lastEnd[r]
#else
#define REPORTED_END(s, r) END(s, r)
#endif

#ifdef REPORT_BOTH
#define IS_DUE(s, r) (oldest >= r && referredSegment[r] != s)
#else
#define IS_DUE(s, r) (oldest == r)
#endif

/* A hedge can land behind a later record that went straight to the detour, so references do not rise. */
#ifdef LAST_REFERENCE
#define COVER(s, end) length[s] = end
#else
#define COVER(s, end) length[s] = (end > length[s] -> end : length[s])
#endif

#define STEPS(s, r) \
    :: d_step { oldest <= r && END(s, r) == 0 -> \
        content[s * RECORDS + written[s]] = r; written[s]++; END(s, r) = written[s]; lastEnd[r] = written[s] } \
    :: d_step { IS_DUE(s, r) && WHOLE(s, r) && !closed[s] -> \
        reports[r]++; assert(reports[r] == 1); oldest = r + 1; \
        referredSegment[r] = s; referredEnd[r] = REPORTED_END(s, r); COVER(s, referredEnd[r]) }

#define CUT(i, s) synced[i] = (synced[i] > length[s] -> length[s] : synced[i])

#define SEGMENT(s) STEPS(s, 0) STEPS(s, 1) \
    :: d_step { !closed[s] && synced[s * 2] < written[s] -> synced[s * 2]++ } \
    :: d_step { !closed[s] && synced[s * 2 + 1] < written[s] -> synced[s * 2 + 1]++ } \
    :: d_step { !closed[s] -> closed[s] = true; CUT(s * 2, s); CUT(s * 2 + 1, s) }

#define KEPT(r) \
    :: d_step { referredSegment[r] != NONE -> \
        assert(synced[referredSegment[r] * 2] >= referredEnd[r] && synced[referredSegment[r] * 2 + 1] >= referredEnd[r]); \
        assert(content[referredSegment[r] * RECORDS + referredEnd[r] - 1] == r) }

active proctype writerAndReplicas() {
end:
    do
    SEGMENT(0) SEGMENT(1) KEPT(0) KEPT(1)
    od
}
