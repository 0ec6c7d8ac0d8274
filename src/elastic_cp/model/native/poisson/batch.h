/* What the kernel does to the shared rows between mini-batches, built once for each instruction set.
 *
 * The replica's columns are scaled to sum to sqrt(rows), which keeps products of seven rows within float32. */
#include "sweep.h"

INLINE void scale_columns(struct state *s, int m, vector *sums, int64_t n) {
    const int64_t first = s->first_row[m] * n, end = s->first_row[m + 1] * n, size = (end - first) / n;
    vector *rows = (vector *)s->rows, least = splat(s->row_floor / sqrt(size));
    for (int64_t v = 0; v < n; v++) sums[v] = sqrtf(size) / sums[v];
    for (int64_t row = first; row < end; row += n)
        for (int64_t v = 0; v < n; v++) rows[row + v] = larger(least, rows[row + v] * sums[v]);
}

/* Folds the mini-batch's counts into the running average, and rebuilds the replica from it:
 *     replica = prior + (average - weight * prior) / (1 + anchor / prior). */
INLINE void pull_mode(struct state *s, int m, float keep, float add, int64_t n) {
    vector *rows = (vector *)s->rows, *counts = (vector *)s->counts, *average = (vector *)s->average;
    vector *proposal = (vector *)s->proposal, sums[MOST_VECTORS];
    const vector *prior = (const vector *)s->prior;
    const float weight = s->weight, anchor = s->anchor + 1e-30f;
    for (int64_t v = 0; v < n; v++) sums[v] = splat(1e-25f);
    for (int64_t row = s->first_row[m] * n; row < s->first_row[m + 1] * n; row += n) {
        for (int64_t i = row; i < row + n; i++) {
            average[i] = keep * average[i] + add * counts[i];
            proposal[i] += counts[i];
            counts[i] = splat(0);
            vector trust = (prior[i] + 1e-30f) / (prior[i] + anchor);
            rows[i] = prior[i] + trust * (average[i] - weight * prior[i]);
            sums[i - row] += rows[i];
        }
    }
    scale_columns(s, m, sums, n);
}

/* The same, but with each column of the average scaled to sum to 1 and smoothed:
 *     replica = mean * (column / mean)^power,  where `mean` is the row's share of all the counts. */
INLINE void anneal_mode(struct state *s, int m, float keep, float add, int64_t n) {
    const int64_t first = s->first_row[m] * n, end = s->first_row[m + 1] * n, size = (end - first) / n;
    vector *rows = (vector *)s->rows, *counts = (vector *)s->counts, *average = (vector *)s->average;
    vector scales[MOST_VECTORS], sums[MOST_VECTORS];
    for (int64_t v = 0; v < n; v++) scales[v] = sums[v] = splat(1e-25f);
    for (int64_t row = first; row < end; row += n) {
        for (int64_t i = row; i < row + n; i++) {
            scales[i - row] += average[i] = keep * average[i] + add * counts[i];
            counts[i] = splat(0);
        }
    }
    const float share = 1 / total(scales, n), even = (s->smoothing[m] + 1e-12) / size, power = s->powers[m];
    for (int64_t v = 0; v < n; v++) scales[v] = 1 / scales[v];
    for (int64_t row = first; row < end; row += n) {
        const float mean = total(average + row, n) * share + even;
        for (int64_t v = 0; v < n; v++) {
            vector ratio = (average[row + v] * scales[v] + even) * (1 / mean);
            sums[v] += rows[row + v] = mean * exponential(power * logarithm(ratio));
        }
    }
    scale_columns(s, m, sums, n);
}

static TARGET void end_batch(struct state *s) {
    const double passes = (double)s->in_batch / s->starts[s->slices];
    const double taken = s->in_batch ? -expm1(-passes / s->memory) : 0, add = s->in_batch ? taken / passes : 0;
    if (s->in_batch > s->unspilled) {
        spill(s);
        float *emptied = s->counts;
        s->counts = s->spilled;
        s->spilled = emptied;
    }
    s->weight += taken * (1 - s->weight);
    s->in_batch = s->unspilled = 0;
    for (int m = 0; m < s->modes; m++) {
        if (s->annealing) anneal_mode(s, m, 1 - taken, add, s->width / LANES);
        else pull_mode(s, m, 1 - taken, add, s->width / LANES);
    }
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

const struct kernel KERNEL = {visit, likelihood, gauge, end_batch, entropy};
