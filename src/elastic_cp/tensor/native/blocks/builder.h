/* A block under construction.
 *
 * Arriving rows get codes for their labels and wait in `pending`. Whenever that is full it becomes a run:
 * narrow records, ordered by bucket. A bucket is a range of the hashes of the slice mode's labels, and so a
 * range of the block's slices. At the end, each bucket is gathered from all runs and sorted within the cache,
 * and the runs' memory is returned as the block's is filled. */
#pragma once

#include "records.h"
#include "table.h"

enum { BUCKET_BITS = 10, BUCKETS = 1 << BUCKET_BITS, RUN_ROWS = 1 << 17 };

typedef struct Run {
    struct Run *next;
    size_t bytes; /* of this header and the records that follow it */
    uint8_t *records;
    Field fields[MAX_FIELDS];
    uint32_t starts[BUCKETS + 1]; /* each bucket's first row; PADDING follows each bucket's records */
} Run;

typedef struct {
    uint64_t values[RUN_ROWS];
    uint32_t buckets[RUN_ROWS];
    uint32_t codes[MAX_MODES][RUN_ROWS];
} Pending;

typedef struct {
    int modes, slice_mode;
    Table tables[MAX_MODES];
    Buffer chunk_codes[MAX_MODES]; /* for a text mode, the code of each label that the current chunk lists */
    Buffer chunk_buckets;          /* and for the slice mode, its bucket */
    Pending *pending;
    int64_t pending_rows;
    int value_type; /* holds every value so far, and is the type of the pending ones */
    Run *runs;
    int64_t rows;
} Builder;

INLINE uint8_t *bucket_records(const Run *run, int bucket, int64_t stride) {
    return run->records + run->starts[bucket] * stride + bucket * PADDING;
}

/* Frees all but the runs, which then hold every row. */
PRIVATE Status builder_seal(Builder *builder);
PRIVATE void builder_free_runs(Builder *builder);

/* Converts values in place. */
INLINE void widen_values(uint64_t *values, int64_t count, int from, int to) {
    if (from == to || to <= UINT16) return;
    for (int64_t i = 0; i < count; i++) values[i] = bits_of(value_of(values[i], from), to);
}
