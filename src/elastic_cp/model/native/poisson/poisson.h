/* Mini-batch EM for the Poisson loss. kernel.py mirrors `struct state` and owns all the memory. */
#pragma once
#include <stdint.h>

enum { MOST_MODES = 7, MOST_WIDTH = 320 }; /* The largest rank, and room for a search to split 64. */
enum { MOST_THREADS = 32, THREAD_FLOATS = 1 << 18 }; /* With fewer floats, a thread costs more than it saves. */
enum { RUN_ROWS = 512 }; /* Their sums may be taken in float32, since the runs' are added in float64. */
enum { PLACES_BEYOND = 1024 }; /* Those of `buffered` entries. As in kernel.py. */
enum value_type { UINT8, UINT16, FLOAT32, FLOAT64 };

enum { STRIPES = 64, QUEUED = 16 };
struct lock {
    _Alignas(64) int taken;
};

/* What one of several threads has yet to add to the counts. See tally.h. */
struct tally {
    struct lock *locks;
    float *parts, *apart;
    int64_t lengths[STRIPES];
    int64_t rows[STRIPES][QUEUED];
};

/* "Shared" rows are those of every mode but the slice mode, one mode after another, `width` floats each. */
struct state {
    /* The block. */
    const int64_t *starts;
    const void *indices, *values;
    int64_t wide_indices, value_type, modes, rank;
    int64_t width; /* The rank, rounded up to whole vectors. */
    int64_t lanes; /* Floats a vector, which picks the instruction set. */
    int64_t first_row[MOST_MODES + 1];
    int64_t large[MOST_MODES]; /* Whether the mode's rows outgrow the level-2 cache. */
    int64_t long_runs;         /* Whether to take the entries in runs, which sweep.h explains. */
    double unit; /* Values are divided by this, which keeps any magnitude within float32. */

    /* Each thread's scratch space for `buffered` entries of one slice. A longer slice is taken in pieces. */
    int64_t threads, buffered;
    float *products, *amounts, *ratios;
    int64_t small_rows;  /* Of the modes that are not large. */
    float *tally_floats; /* For each thread, room for the `parts` and the `apart` of a tally. */
    struct tally *tally; /* This thread's, or NULL while no other thread counts. */

    /* The slice mode: `rank` floats a row. A row read is multiplied by `exposure` to give counts.
     * Without `slice_rows` every row starts even, and without `slice_counts` none is kept. */
    const float *slice_rows, *exposure;
    float *slice_counts;
    int64_t most_inner;
    double tolerance, slice_floor, ridge;
    int64_t drop_negligible;
    int64_t narrows; /* Whether a scored refit leaves out a row's slight entries. See narrow.h. */

    /* Shared rows. */
    float *rows;        /* The replica. */
    float *counts;      /* Expected counts of the mini-batch under way, or NULL to gather none. */
    float *spilled;     /* Where `counts` is emptied every `spill_entries`, or NULL. */
    float *average;     /* Running average of the mini-batches' counts, scaled to a pass. */
    float *proposal;    /* The mini-batches' counts, added up. */
    const float *prior; /* The counts by the center. */
    int64_t spill_entries;
    double weight;      /* Of the running average: rises from 0 toward 1. */
    double memory, anchor, row_floor;
    double row_scale; /* The product of a cell's rows in the replica is this many times its probability. */

    /* See tables.h. Without `tables` the rows are always read as they are. */
    float *tables, *joint_counts;
    uint32_t *places;
    int64_t outer, joint_rows, joint_strides[MOST_MODES];
    int64_t is_packed; /* Whether the tables are of the present rows. */
    int64_t is_tabled, decoded_first, decoded_end; /* Of the sweep under way. */

    /* With `annealing`, the replica is the running average alone, smoothed and raised to a power. */
    int64_t annealing;
    double powers[MOST_MODES], smoothing[MOST_MODES];

    /* Progress through the first `slices` slices, which repeat. */
    int64_t slices, batch, cursor, in_batch, unspilled;
    int64_t unshown; /* The other entries of a pass, where those slices are only a window of the block. */

    /* Under a mask, and otherwise NULL: the observed share of what each slice, and each shared row, has of each
     * component, in `width` floats. Rows are at full exposure, and counts are those that were observed. */
    const float *slices_observed, *rows_observed;
    int64_t observed_stride; /* From one slice's shares to the next one's. With 0, all have the same. */

    /* With a guard, a refit in place adds up value * log(model + guard) for the rows that it leaves. */
    double guard, likelihood;
};

/* Works on a run of slices or rows, and may add to `width` sums. */
typedef void work(struct state *, const void *details, int64_t first, int64_t end, double *sums);

struct sweep {
    work *work;
    const void *details;
    int64_t first, end, run;
    int64_t floats; /* How many it touches. */
    void (*at_end)(struct state *); /* For each thread, or NULL. */
};

/* Returns whether the work was done on copies of the state, as it is with several threads. */
int share_out(struct state *, const struct sweep *, double *sums);
unsigned flush_subnormals(void);
void restore_flags(unsigned flags);

static inline int64_t smaller(int64_t a, int64_t b) { return a < b ? a : b; }

static inline int64_t rows_of(const struct state *s, int m) { return s->first_row[m + 1] - s->first_row[m]; }

/* Which of a mode's rows is in that product of the joint table. */
static inline int64_t row_of_joint(const struct state *s, uint32_t joint, int m) {
    return s->first_row[m] + joint / (uint32_t)s->joint_strides[m] % (uint32_t)rows_of(s, m);
}

void spill(struct state *);
void poisson_unspill(struct state *);

/* How many more entries `counts` can take. */
static inline int64_t room_in_counts(const struct state *s) {
    return s->spilled ? s->spill_entries - s->unspilled : INT64_MAX / 2;
}

/* One instruction set's build of sweep.h and batch.h. */
struct kernel {
    work *visit, *refit_and_score, *likelihood, *progress_estimate;
    void (*hand_in)(struct state *), (*end_batch)(struct state *);
    void (*pack_tables)(struct state *), (*spread_joint_counts)(struct state *);
    double (*entropy)(const float *first, const float *second, int64_t length);
};

extern const struct kernel kernel_portable, kernel_avx2, kernel_avx512;
