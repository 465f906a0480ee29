/*
 * One key of a compacted topic, whose N messages lie in any of P partitions (core.archive.file.Merge, TidyRules, Topic.forReaders).
 *
 * Floors rise, cleanings get any way, and tombstones expire. The topic may begin with floors that apply in full, as in old data or
 * before `compact` is set. With RECOVERY, its files may be cut once, and the rest copied again from the log. One of Weft's readers
 * opens anywhere, reads the files or the log, and goes back to its bookmark. It stops when it is told of a loss.
 *
 * At the end it holds no value but the last. If it began at the start, it holds that one unless a floor hides it.
 *
 * Left out: slots, since a reader sees only its own, and the order of the root's commands, each of which is one step here.
 *
 * pass: -DN=3 -DP=2
 * pass: -DN=2 -DP=3 -DRECOVERY
 * fail: -DN=2 -DP=2 -DNO_FLAGS
 * fail: -DN=2 -DP=2 -DLOG_BELOW_BORDER
 * fail: -DN=2 -DP=2 -DNO_WAIT
 * fail: -DN=2 -DP=2 -DRECOVERY -DFILES_BELOW_BORDER
 */
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, i) ((set) >> (i) & 1)
#define PART(i) (parts >> 2 * (i) & 3)

/* The messages. The sets have a bit for each. */
byte count, parts, tombstones, gone, flagged;
/* The root. */
byte floor[P], reach, cleanTo, agingTo, tombstonesFrom;
bool isHeld, hasRecovered;
/* The reader: the floors and the tombstones that it passes over, and one past the position of the value that it holds. */
byte position, passed[P], border, held, bookmark;
bool isOpen, fromStart;

byte i, j, same, other;

#define LOWEST MIN(floor[0], MIN(floor[1], floor[P - 1]))
#define HIGHEST MAX(floor[0], MAX(floor[1], floor[P - 1]))
#define FLOOR(p) MAX(LOWEST, MIN(floor[p], reach))

#ifdef NO_WAIT
#define IS_SOUND true
#else
#define IS_SOUND (MIN(HIGHEST, reach) <= MAX(LOWEST, cleanTo))
#endif

#ifdef FILES_BELOW_BORDER
#define MAY_READ_FILES IS_SOUND
#else
#define MAY_READ_FILES (IS_SOUND && (position >= border || cleanTo >= border))
#endif

#ifdef LOG_BELOW_BORDER
#define MAY_READ_LOG true
#else
#define MAY_READ_LOG (position >= border)
#endif

#define HAS_LOST(i) (position <= (i) && (i) < count && passed[PART(i)] <= (i) && (i) < FLOOR(PART(i)))
#define IS_TOLD (tombstonesFrom > MAX(position, border) || HAS_LOST(0) || HAS_LOST(1) || HAS_LOST(N - 1))

inline extend() {
    reach = (isHeld -> MAX(reach, MIN(HIGHEST, MAX(LOWEST, cleanTo))) : HIGHEST)
}

inline clean(to, expires) {
    cleanTo = to;
    extend();
    for (i : 0 .. count - 1) {
        same = false; other = false;
        for (j : i + 1 .. to - 1) {
            same = same || !HAS(gone, j) && PART(j) == PART(i);
            other = other || !HAS(gone, j)
        }
        if
        :: HAS(gone, i)
        :: else ->
            if
            :: same || i < FLOOR(PART(i)) && i < MAX(LOWEST, to) -> gone = gone | 1 << i
            :: else ->
                if
                :: expires && HAS(tombstones, i) && i < agingTo -> gone = gone | 1 << i; tombstonesFrom = MAX(tombstonesFrom, i + 1)
#ifdef NO_FLAGS
                :: else
#else
                :: else -> flagged = flagged | other << i
#endif
                fi
            fi
        fi
    }
    flagged = flagged & ~gone;
    agingTo = (expires || agingTo == 0 -> to : agingTo);
    i = 0; j = 0; same = false; other = false
}

#define TAKE(isShown) held = ((isShown) -> (HAS(tombstones, position) -> 0 : position + 1) : held); position++

/* What can be done with partition p. */
#define IN(p) \
    :: d_step { count < N -> parts = parts | (p) << 2 * count; count++ } \
    :: d_step { count < N -> parts = parts | (p) << 2 * count; tombstones = tombstones | 1 << count; count++ } \
    :: d_step { floor[p] < count -> floor[p]++; extend() }

#ifdef RECOVERY
#define MAY_RECOVER !hasRecovered
#else
#define MAY_RECOVER false
#endif

/* What can be done at position x. */
#define AT(x) \
    :: d_step { isHeld && cleanTo <= x && x <= count -> clean(x, false) } \
    :: d_step { isHeld && cleanTo <= x && x <= count -> clean(x, true) } \
    :: d_step { MAY_RECOVER && x < cleanTo -> \
        hasRecovered = true; cleanTo = x; agingTo = MIN(agingTo, x); gone = gone & (1 << x) - 1; flagged = flagged & (1 << x) - 1 } \
    :: d_step { isHeld && !isOpen && x <= count && IS_SOUND -> \
        isOpen = true; position = x; bookmark = x; fromStart = x == 0; border = cleanTo; \
        passed[0] = FLOOR(0); passed[1] = FLOOR(1); passed[P - 1] = FLOOR(P - 1) }

active proctype topic() {
end:
    do
    IN(0) IN(1)
#if P == 3
    IN(2)
#endif
    AT(0) AT(1) AT(2)
#if N == 3
    AT(3)
#endif
    :: isHeld = true
    :: d_step { isOpen -> bookmark = position }
    :: d_step { isOpen -> position = bookmark }
    :: d_step { isOpen && position < count && MAY_READ_FILES && !IS_TOLD ->
        TAKE(!HAS(gone | flagged, position) && position >= FLOOR(PART(position))) }
    /* In the log, it may not have heard of the latest floors. */
    :: d_step { isOpen && position < count && MAY_READ_LOG -> TAKE(position >= passed[PART(position)]) }
    :: d_step { isOpen && position == count && count > 0 ->
        assert(held == 0 || held == count);
        assert(held == count || !fromStart || HAS(tombstones | gone, count - 1) || count - 1 < FLOOR(PART(count - 1))) }
    od
}
