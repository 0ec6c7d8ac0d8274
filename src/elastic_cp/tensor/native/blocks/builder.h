/* A block under construction.
 *
 * Arriving rows get codes for their labels and wait in `pending`. Whenever that is full it becomes a run:
 * groups of records, ordered by bucket. A bucket is a range of the hashes of the slice mode's labels, and so a
 * range of the block's slices. At the end, each bucket is gathered from all runs and sorted within the cache,
 * and the runs' memory is returned as the block's is filled. */
#pragma once

#include "records.h"
#include "table.h"

enum { BUCKET_BITS = 10, BUCKETS = 1 << BUCKET_BITS, RUN_GROUPS = 1 << 17, RUN_ROWS = 1 << 19 };

enum { STAGES = 16, STAGE_BUCKETS = BUCKETS / STAGES };

/* Memory for the records of one stage: some buckets that are returned together. */
typedef struct Slab {
    struct Slab *next;
    size_t bytes, used; /* with this header */
} Slab;

typedef struct Run {
    struct Run *next;
    uint8_t *records[STAGES];
    Packing head, body;
    int value_type;
    struct {
        uint32_t group, row;
    } starts[BUCKETS + 1]; /* a bucket has its heads, PADDING, its bodies and PADDING */
} Run;

typedef struct {
    int64_t groups, rows;
    Buffer slices, lengths, buckets; /* int64, uint32 and uint32 for each group */
    Buffer bodies;
    Field fields[MAX_FIELDS]; /* of a body: wide enough for every code and value so far */
    Packing body;
} Pending;

typedef struct {
    int modes, slice_mode;
    Table tables[MAX_MODES];
    Buffer chunk_codes[MAX_MODES]; /* for a text mode, the code of each label that the current chunk lists */
    Buffer chunk_buckets;          /* and for the slice mode, its bucket */
    Buffer expanded;               /* the records of the current chunk, if it came squeezed */
    Pending pending;
    int value_type; /* holds every value so far, and is the type of the pending ones */
    Run *runs;
    Slab *slabs[STAGES];
    int64_t rows;
} Builder;

INLINE int64_t bytes_between(const Run *run, int bucket, int end) {
    return (run->starts[end].group - run->starts[bucket].group) * run->head.stride +
           (run->starts[end].row - run->starts[bucket].row) * run->body.stride + (end - bucket) * 2 * PADDING;
}

INLINE uint8_t *bucket_heads(const Run *run, int bucket) {
    return run->records[bucket / STAGE_BUCKETS] + bytes_between(run, bucket & -STAGE_BUCKETS, bucket);
}

INLINE int64_t bucket_groups(const Run *run, int bucket) {
    return run->starts[bucket + 1].group - run->starts[bucket].group;
}

INLINE uint8_t *bucket_bodies(const Run *run, int bucket) {
    return bucket_heads(run, bucket) + bucket_groups(run, bucket) * run->head.stride + PADDING;
}

/* Frees all but the runs, which then hold every row. */
PRIVATE Status builder_seal(Builder *builder);
PRIVATE void builder_free_stage(Builder *builder, int stage);
PRIVATE void builder_free_runs(Builder *builder);

/* Converts values in place. */
INLINE void widen_values(uint64_t *values, int64_t count, int from, int to) {
    if (from == to || to <= UINT16) return;
    for (int64_t i = 0; i < count; i++) values[i] = bits_of(value_of(values[i], from), to);
}
