/*
 * Stripes (journal/stripes.md): a log of N messages with two keys, a head, a relay that copies its blocks, and a reader of either.
 *
 * A piece and a block each name the positions and the keys that they cover. Nobody here agrees on a cut. The head begins a
 * block anywhere and for any keys, so it stands for every head in turn, and for a rebuilding. The copy keeps what an earlier head sealed.
 * The reader may be sent either's block at any time, if that covers its keys.
 * An advance is a block with no message. A hole in a filtered stream of entries is a piece with no message.
 *
 * The reader delivers exactly its history's messages of its keys, once and in order, or is told of a loss. NEVER_FINISHES claims that
 * it never gets through the whole log, so that doing nothing does not pass.
 *
 * PUSHES adds pieces that come before their order, or never get one. COPY adds the copy, TRIMS trims, and HISTORIES one recovery,
 * beside which the old root goes on.
 *
 * Left out: bytes, credit, rights, and floors, which the reader applies by itself (history.pml).
 *
 * pass: -DN=3 -DPUSHES
 * pass: -DN=2 -DCOPY -DTRIMS
 * pass: -DN=2 -DCOPY -DHISTORIES
 * fail: -DN=2 -DPUSHES -DUNNAMED_PIECES
 * fail: -DN=2 -DPUSHES -DABSENT_IS_EMPTY
 * fail: -DN=2 -DPUSHES -DSEALS_UNORDERED
 * fail: -DN=2 -DWIDENS_OPEN_BLOCK
 * fail: -DN=2 -DADVANCES_TO_HEARTBEAT
 * fail: -DN=2 -DCOPY -DCOPY_KEEPS_KEYS
 * fail: -DN=2 -DNARROW_ANSWERS
 * fail: -DN=2 -DTAKES_GAPS
 * fail: -DN=2 -DTAKES_WHOLE_BLOCKS
 * fail: -DN=2 -DTRIMS -DTRIMMED_IS_EMPTY
 * fail: -DN=2 -DTRIMS -DSERVES_TRIMMED
 * fail: -DN=2 -DHISTORIES -DKEEPS_BLOCKS
 * fail: -DN=2 -DHISTORIES -DANY_SERVER
 * fail: -DN=2 -DHISTORIES -DCOPY -DANY_PARENT
 * fail: -DN=2 -DPUSHES -DNEVER_FINISHES
 */
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A set of messages has two bits for each position, one for each key. A set of keys is 1, 2 or BOTH. */
#define BOTH 3
#define SPAN(a, b) ((1 << 2 * (b)) - 1 & ~((1 << 2 * (a)) - 1))
#define OF(keys) ((keys) * 21)
#define AT(position) SPAN(position, (position) + 1)

/* With no keys there is no block. */
typedef Block { byte from, to, keys, messages }

/* By history. The log also has the batch that is stored and awaits its position. */
byte log[2], count[2];
bit newest;
/* Where the log starts, and what the servers have heard of that. */
byte start, heardStart;

Block piece, open, sealed, copied;
bit headHistory, copyHistory;

/* The reader has everything below `covered`. It holds what it has not delivered yet. */
byte wanted, position, covered, held, startAtOpen;
bit history;

#define HEAD_LOG log[headHistory]
#define NEXT_IS_ORDERED (open.keys && open.to < count[headHistory])
#define TRUTH (log[history] & SPAN(0, count[history]) & OF(wanted))

#define set(block, f, t, k, m) block.messages = (m) & SPAN(f, t) & OF(k); block.from = f; block.to = t; block.keys = k
#define drop(block) set(block, 0, 0, 0, 0)

/* The head */

#ifdef UNNAMED_PIECES
#define PIECE_KEYS BOTH
#else
#define PIECE_KEYS piece.keys
#endif

#ifdef SEALS_UNORDERED
#define MAY_USE_PIECE (open.keys && open.to < N)
#else
#define MAY_USE_PIECE NEXT_IS_ORDERED
#endif

/* Takes the next position. The block then covers only those of its keys that this input covers too. */
#define gather(k, m) open.keys = open.keys & (k); open.messages = (open.messages | (m) & AT(open.to)) & OF(open.keys); open.to++

inline restartHead() {
    drop(piece); drop(open);
#ifndef KEEPS_BLOCKS
    drop(sealed);
#endif
    headHistory = newest
}

/* The reader */

#ifdef NARROW_ANSWERS
#define COVERS(block) (block.keys & wanted)
#else
#define COVERS(block) ((block.keys & wanted) == wanted)
#endif

#ifdef SERVES_TRIMMED
#define SERVED_FROM(block) block.from
#else
#define SERVED_FROM(block) MAX(block.from, heardStart)
#endif

#ifdef TAKES_GAPS
#define FOLLOWS(block) true
#else
#define FOLLOWS(block) (SERVED_FROM(block) <= covered)
#endif

#ifdef TAKES_WHOLE_BLOCKS
#define NEW_FROM 0
#else
#define NEW_FROM covered
#endif

#ifdef ANY_SERVER
#define MAY_ASK(server) true
#else
#define MAY_ASK(server) (server == history)
#endif

#ifdef ANY_PARENT
#define MAY_FOLLOW true
#else
#define MAY_FOLLOW (copyHistory == headHistory)
#endif

#define MAY_TAKE(block) (wanted && COVERS(block) && FOLLOWS(block) && covered < block.to)
#define take(block) held = held | block.messages & OF(wanted) & SPAN(NEW_FROM, N); covered = block.to

/* Delivers what it holds below a position. That must be all that the log has from its last position on, and nothing older. */
inline deliverBelow(next) {
    assert((held & SPAN(0, next)) == (TRUTH & SPAN(position, next)));
    assert((held & SPAN(0, MIN(next, startAtOpen))) == 0);
    assert(next <= count[history]);
    held = held & ~SPAN(0, next);
    position = next
}

inline forget() {
    held = 0;
    covered = position
}

/* The topic index says whether a trim has taken messages of some keys above the reader's position. If so, the reader stops. */
#define MAY_RESUME (!(TRUTH & SPAN(position, start)))

/* What can be done with keys k at position x. */
#define PLACE(k, x) \
    :: d_step { !open.keys && start <= x && x < count[headHistory] -> set(open, x, x, k, 0) } \
    :: d_step { HAS_PUSHES && HEAD_LOG & AT(x) -> set(piece, x, x + 1, k, HEAD_LOG) } \
    :: d_step { !wanted && k != 2 && x <= count[newest] -> \
        wanted = k; position = x; history = newest; startAtOpen = heardStart; forget() }

#ifdef COPY_KEEPS_KEYS
#define COPY_KEYS(k) sealed.keys
#else
#define COPY_KEYS(k) (sealed.keys & k)
#endif

/* What can be done with keys k. A fetch may bring fewer than the block has, as when some of them lie in a segment that cannot be read. */
#define KEYS(k) \
    PLACE(k, 0) PLACE(k, 1) PLACE(k, N - 1) \
    :: d_step { NEXT_IS_ORDERED && open.keys & k && open.to >= start -> gather(k, HEAD_LOG) } \
    :: d_step { HAS_COPY && sealed.keys & k && MAY_FOLLOW -> \
        set(copied, sealed.from, sealed.to, COPY_KEYS(k), sealed.messages & OF(k)) }

/* What can be done in history h. A piece names its place, and no place is used twice, so that of an abandoned batch is never found. */
#define ROOT(h) \
    :: d_step { h <= newest && count[h] < N && !(log[h] & AT(count[h])) -> log[h] = log[h] | 1 << 2 * count[h]; ORDER_AT_ONCE(h) } \
    :: d_step { h <= newest && count[h] < N && !(log[h] & AT(count[h])) -> log[h] = log[h] | 2 << 2 * count[h]; ORDER_AT_ONCE(h) } \
    :: d_step { log[h] & AT(count[h]) -> count[h]++ } \
    :: d_step { log[h] & AT(count[h]) -> \
        log[h] = log[h] & SPAN(0, count[h]); \
        if :: headHistory == h && piece.to > count[h] -> drop(piece) :: else fi }

#ifdef PUSHES
#define HAS_PUSHES true
#define ORDER_AT_ONCE(h) skip
#else
#define HAS_PUSHES false
#define ORDER_AT_ONCE(h) count[h]++
#endif

#ifdef COPY
#define HAS_COPY true
#else
#define HAS_COPY false
#endif

/* A recovery keeps the log below x. */
#define RECOVER(x) \
    :: d_step { !newest && start <= x && x <= count[0] -> newest = 1; count[1] = x; log[1] = log[0] & SPAN(0, x) }

active proctype stripes() {
end:
    do
    ROOT(0) KEYS(1) KEYS(2) KEYS(BOTH)
#ifdef HISTORIES
    ROOT(1) RECOVER(0) RECOVER(1) RECOVER(N)
#endif

    :: d_step { MAY_USE_PIECE && piece.from == open.to && piece.keys && open.keys & PIECE_KEYS -> gather(PIECE_KEYS, piece.messages); drop(piece) }
    :: d_step { open.from < open.to -> set(sealed, open.from, open.to, open.keys, open.messages); open.from = open.to; open.messages = 0 }
    /* The cut, the ranking or the subscribers have changed. */
    :: d_step { drop(open) }
    :: d_step { restartHead() }
    :: d_step { HAS_COPY -> drop(copied); copyHistory = newest }
#ifdef ABSENT_IS_EMPTY
    :: d_step { NEXT_IS_ORDERED && piece.from > open.to -> gather(BOTH, 0) }
#endif
#ifdef WIDENS_OPEN_BLOCK
    :: d_step { open.keys -> open.keys = BOTH }
#endif
#ifdef ADVANCES_TO_HEARTBEAT
    :: d_step { NEXT_IS_ORDERED -> open.to = count[headHistory] }
#endif

    :: d_step { MAY_ASK(headHistory) && MAY_TAKE(sealed) -> take(sealed) }
    :: d_step { MAY_ASK(copyHistory) && MAY_TAKE(copied) -> take(copied) }
    :: d_step { wanted && position < covered -> deliverBelow(position + 1) }
#ifdef NEVER_FINISHES
    :: d_step { wanted == BOTH && position == 0 && covered == N -> assert(false) }
#endif
    /* It leaves its servers, or seeks to where it is. */
    :: d_step { wanted -> forget() }

#ifdef TRIMS
    :: d_step { start < count[0] && (!newest || start < count[1]) -> start++ }
    :: d_step { heardStart = start }
    :: d_step { wanted && position < start && MAY_RESUME -> held = 0; deliverBelow(start); forget() }
#ifdef TRIMMED_IS_EMPTY
    :: d_step { open.keys && open.to < start -> open.to = start }
#endif
#endif
    od
}
