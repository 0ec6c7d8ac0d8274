/* The rows that a block has been sent since it last made tiles, by bucket.
 *
 * Arriving segments become a run: their groups in the order of the buckets, with the block's own codes for all
 * labels but the ids. A bucket's lane is its part of every run. Memory is kept from one round of tiles to the
 * next, since fresh pages cost more than the work on them. */
#pragma once

#include "segment.h"
#include "table.h"

typedef union {
    struct {
        uint32_t group, row;
    };
    uint64_t both; /* to add them at once */
} Start;

typedef struct Run {
    struct Run *next;
    Packing packings[LISTS];
    int value_type;
    bool are_single; /* as in segment.h */
    uint8_t *records; /* A bucket has its heads, PADDING, its bodies and PADDING. */
    Start starts[];   /* by bucket, and the end */
} Run;

typedef struct Slab {
    struct Slab *next;
    size_t bytes, used; /* with this header */
} Slab;

typedef struct {
    Coding coding;
    Table table;
    int64_t known; /* The vocabulary has the first codes. */
    Range used;    /* The codes of INTEGERS in the lanes. Those of a time are a few of all. */
} Coder;

/* Scratch memory, first for adding and then for tiling. */
enum { SEGMENTS, SINGLES_SEGMENTS, CODES, SINGLES_CODES, EXPANDED };
enum { PENDING_HEADS = EXPANDED + 1, PENDING_BODIES, LENGTHS, BUCKETS, CURSORS, ADDING_BUFFERS };
enum { SLOTS = ADDING_BUFFERS, IDS, LABELS, NEXT, PLACES, PLACED, OUT_VALUES, OUT_TEXT, OUT_LENGTHS };
enum { HASHED = OUT_LENGTHS + 1, MERGING, RANKS, ORDERED, BUFFERS };

typedef struct {
    int fields, bucket_bits, hash_ranges /* as in grid.py */;
    bool has_text_ids, orders_labels /* of a tile, by their hashes */;
    uint64_t vocabulary;
    Coder coders[HEAD_FIELDS + MAX_FIELDS];
    Ranges ranges[LISTS]; /* of all the runs */
    Run *runs;
    Slab *slabs;
    int64_t rows, bytes, last_labels /* of the last tile, as a guess at the next */;
    int64_t longest; /* No lane has more rows. */
    Buffer buffers[BUFFERS];
} Lanes;

INLINE int64_t lane_offset(const Run *run, int64_t bucket) {
    return run->starts[bucket].group * run->packings[HEADS].stride +
           run->starts[bucket].row * run->packings[BODIES].stride + bucket * 2 * PADDING;
}

INLINE Start lane_size(const Run *run, int64_t bucket) {
    const Start *start = &run->starts[bucket];
    return (Start){.both = start[1].both - start->both};
}

INLINE Cursor lane_of(const Run *run, int64_t bucket) {
    uint8_t *heads = run->records + lane_offset(run, bucket);
    return (Cursor){heads, heads + lane_size(run, bucket).group * run->packings[HEADS].stride + PADDING};
}
