/* Mini-batch EM for the Poisson loss. kernel.py mirrors `struct state` and owns all the memory. */
#pragma once
#include <stdint.h>

enum { MOST_MODES = 7, MOST_WIDTH = 320 }; /* The largest rank, and room for a search to split 64. */
enum value_type { UINT8, UINT16, FLOAT32, FLOAT64 };

/* "Shared" rows are those of every mode but the slice mode, one mode after another, `width` floats each. */
struct state {
    /* The block. */
    const int64_t *starts;
    const void *indices, *values;
    int64_t wide_indices, value_type, modes, rank;
    int64_t width; /* The rank, rounded up to whole vectors. */
    int64_t lanes; /* Floats a vector, which picks the instruction set. */
    int64_t first_row[MOST_MODES + 1];
    double unit; /* Values are divided by this, which keeps any magnitude within float32. */

    /* Scratch space for `buffered` entries of one slice. A longer slice is taken in pieces. */
    int64_t buffered;
    float *products, *amounts, *ratios;

    /* The slice mode: `rank` floats a row. A row read is multiplied by `exposure` to give counts.
     * Without `slice_rows` every row starts even, and without `slice_counts` none is kept. */
    const float *slice_rows, *exposure;
    float *slice_counts;
    int64_t most_inner;
    double tolerance, slice_floor, ridge;
    int64_t drop_negligible;

    /* Shared rows. */
    float *rows;        /* The replica. */
    float *counts;      /* Expected counts of the mini-batch under way, or NULL to gather none. */
    float *spilled;     /* Where `counts` is emptied before float32 stops adding small terms. */
    float *average;     /* Running average of the mini-batches' counts, scaled to a pass. */
    float *proposal;    /* The mini-batches' counts, added up. */
    const float *prior; /* The counts by the center. */
    double weight;      /* Of the running average: rises from 0 toward 1. */
    double memory, anchor, row_floor;
    double row_scale; /* The product of a cell's rows in the replica is this many times its probability. */

    /* With `annealing`, the replica is the running average alone, smoothed and raised to a power. */
    int64_t annealing;
    double powers[MOST_MODES], smoothing[MOST_MODES];

    /* Progress through the first `slices` slices, which repeat. */
    int64_t slices, batch, cursor, in_batch, unspilled;
};

/* One instruction set's build of sweep.h and batch.h. */
struct kernel {
    void (*visit)(struct state *, int64_t slice);
    double (*likelihood)(struct state *, int64_t slice, double guard);
    double (*gauge)(struct state *, int64_t slice);
    void (*end_batch)(struct state *);
    double (*entropy)(const float *first, const float *second, int64_t length);
};

extern const struct kernel kernel_portable, kernel_avx2, kernel_avx512;
