/* What the kernel does to the shared rows between mini-batches, built once for each instruction set.
 *
 * The replica's columns are scaled to sum to sqrt(rows), which keeps products of seven rows within float32. */
#include "sweep.h"

/* What the sweeps over one mode's rows need. */
struct mode {
    int is_first; /* The period's first mini-batch, which finds an earlier period's sums. */
    float keep, add, least, share, even, power;
    float scales[MOST_WIDTH];
    float seen[MOST_WIDTH], most[MOST_WIDTH]; /* For each component. See `weigh`. */
};

/* Defines `name`, which runs `name##_row` on a run of rows and adds up the columns of what that gives. */
#define ROW_SWEEP(name)                                                                                      \
    INLINE void name##_rows(struct state *s, const struct mode *m, int64_t first, int64_t end, double *sums, \
                            int64_t n) {                                                                     \
        const struct state state = *s; /* Copies, which no store to a row can be taken to change. */        \
        const struct mode mode = *m;                                                                         \
        vector columns[MOST_VECTORS];                                                                        \
        EACH(v) columns[v] = splat(0);                                                                       \
        for (int64_t row = first; row < end; row++) name##_row(&state, &mode, row * n, columns, n);          \
        for (int64_t r = 0; r < n * LANES; r++) sums[r] += columns[r / LANES][r % LANES];                    \
    }                                                                                                        \
    static TARGET void name(struct state *s, const void *m, int64_t first, int64_t end, double *sums) {      \
        if (s->width == 2 * LANES) name##_rows(s, m, first, end, sums, 2);                                   \
        else name##_rows(s, m, first, end, sums, s->width / LANES);                                          \
    }

INLINE void scale_row(const struct state *s, const struct mode *m, int64_t at, vector *sums, int64_t n) {
    (void)sums;
    vector *row = (vector *)s->rows + at;
    EACH(v) row[v] = larger(splat(m->least), row[v] * ((const vector *)m->scales)[v]);
}
ROW_SWEEP(scale)

INLINE void expose_row(const struct state *s, const struct mode *m, int64_t at, vector *sums, int64_t n) {
    (void)m;
    vector *row = (vector *)s->rows + at;
    EACH(v) sums[v] += row[v] /= ((const vector *)s->rows_observed)[at + v];
}
ROW_SWEEP(expose)

/* Folds the mini-batch's counts into the running average. */
INLINE void fold_row(const struct state *s, const struct mode *m, int64_t at, vector *sums, int64_t n) {
    vector *counts = (vector *)s->counts + at, *average = (vector *)s->average + at;
    EACH(v) {
        sums[v] += average[v] = m->keep * average[v] + m->add * counts[v];
        counts[v] = splat(0);
    }
}
ROW_SWEEP(fold)

/* Folds, and rebuilds the replica:  replica = prior + most * (average - seen * prior) / (1 + anchor / prior). */
INLINE void pull_row(const struct state *s, const struct mode *m, int64_t at, vector *sums, int64_t n) {
    vector *row = (vector *)s->rows + at, *proposal = (vector *)s->proposal + at, unused[MOST_VECTORS];
    vector *average = (vector *)s->average + at;
    const vector *prior = (const vector *)s->prior + at;
    const vector *seen = (const vector *)m->seen, *most = (const vector *)m->most;
    const float anchor = s->anchor + 1e-30f;
    if (m->is_first) EACH(v) proposal[v] = average[v] = splat(0);
    EACH(v) proposal[v] += ((const vector *)s->counts)[at + v], unused[v] = splat(0);
    fold_row(s, m, at, unused, n);
    EACH(v) {
        vector trust = (prior[v] + 1e-30f) / (prior[v] + anchor);
        sums[v] += row[v] = prior[v] + trust * most[v] * (average[v] - seen[v] * prior[v]);
    }
}
ROW_SWEEP(pull)

/* Rebuilds the replica from the average, with each column scaled to sum to 1 and smoothed:
 *     replica = mean * (column / mean)^power,  where `mean` is the row's share of all the counts. */
INLINE void soften_row(const struct state *s, const struct mode *m, int64_t at, vector *sums, int64_t n) {
    vector *row = (vector *)s->rows + at;
    const vector *average = (const vector *)s->average + at;
    const float mean = total(average, n) * m->share + m->even;
    EACH(v) {
        vector ratio = (average[v] * ((const vector *)m->scales)[v] + m->even) * (1 / mean);
        sums[v] += row[v] = mean * exponential(m->power * logarithm(ratio));
    }
}
ROW_SWEEP(soften)

/* `seen`: each component's count in the next average, over that in the prior. The spring yields more for some
 * entries than for others, so a count that is merely larger would bend the column. `most` keeps it from
 * weighing more than the average does. Every mode has the same sums. */
static TARGET void weigh(const struct state *s, struct mode *mode) {
    int smallest = 0;
    for (int m = 1; m < s->modes; m++) smallest = rows_of(s, m) < rows_of(s, smallest) ? m : smallest;
    double next[MOST_WIDTH] = {0}, prior[MOST_WIDTH] = {0};
    for (int64_t row = s->first_row[smallest]; row < s->first_row[smallest + 1]; row++)
        for (int64_t r = 0, at = row * s->width; r < s->width; r++, at++) {
            next[r] += (mode->is_first ? 0 : mode->keep * s->average[at]) + mode->add * s->counts[at];
            prior[r] += s->prior[at];
        }
    for (int64_t r = 0; r < s->width; r++) {
        mode->seen[r] = next[r] / (prior[r] + 1e-25);
        mode->most[r] = mode->seen[r] > s->weight ? s->weight / mode->seen[r] : 1;
    }
}

static TARGET void rebuild_mode(struct state *s, int m, struct mode mode) {
    const int64_t size = rows_of(s, m);
    mode.least = s->row_floor / sqrt(size), mode.even = (s->smoothing[m] + 1e-12) / size, mode.power = s->powers[m];
    struct sweep sweep = {s->annealing ? fold : pull, &mode, s->first_row[m], s->first_row[m + 1], RUN_ROWS,
                          size * s->width, NULL};
    double sums[MOST_WIDTH], all = 0;
    share_out(s, &sweep, sums);
    if (s->annealing) {
        for (int64_t r = 0; r < s->width; r++) all += sums[r] + 1e-25, mode.scales[r] = 1 / (sums[r] + 1e-25);
        mode.share = 1 / all;
        sweep.work = soften;
        share_out(s, &sweep, sums);
    }
    if (s->rows_observed) {
        sweep.work = expose;
        share_out(s, &sweep, sums);
    }
    for (int64_t r = 0; r < s->width; r++) mode.scales[r] = sqrt(size) / (sums[r] + 1e-25);
    sweep.work = scale;
    share_out(s, &sweep, sums);
}

static TARGET void end_batch(struct state *s) {
    const double passes = (double)s->in_batch / (s->starts[s->slices] + s->unshown);
    const double taken = s->in_batch ? -expm1(-passes / s->memory) : 0, add = s->in_batch ? taken / passes : 0;
    poisson_unspill(s);
    struct mode mode = {.is_first = s->weight == 0, .keep = 1 - taken, .add = add};
    s->weight += taken * (1 - s->weight);
    s->in_batch = s->unspilled = s->is_packed = 0;
    if (!s->annealing) weigh(s, &mode);
    for (int m = 0; m < s->modes; m++) rebuild_mode(s, m, mode);
}

/* The sum of -x log(x) over two columns added together. Their length is a multiple of 16. */
static TARGET double entropy(const float *first, const float *second, int64_t length) {
    vector terms = splat(0);
    for (int64_t i = 0; i < length; i += LANES) {
        vector x = *(const vector *)(first + i) + *(const vector *)(second + i);
        terms -= x * logarithm(x + 1e-37f);
    }
    return sum(terms);
}

const struct kernel KERNEL = {
    visit, refit_and_score, likelihood, progress_estimate, hand_in, end_batch, pack_tables, spread_joint_counts, entropy,
};
