/* The kernel's visits to slices, built once for each instruction set.
 *
 * `n` is the number of vectors in a row. The entry points pass it as a constant for common ranks, so that
 * the loops over it unroll and a row stays in registers. */
#include <math.h>
#include <string.h>

#include "narrow.h"
#include "poisson.h"
#include "tables.h"
#include "tally.h"
#include "vector.h"

enum { LONG_RUN = 8 };        /* As in kernel.py. */
enum { EXACT_ENTRIES = 192 }; /* Fit the buffer at any width, and 255 * 128 of each sum to less than 2^24. */

/* An entry below this part of its row changes no fit that could be measured. */
static const float NEGLIGIBLE = 1e-4f;
/* A narrowed row does without an entry that is below this part of it, and below that part of a count. */
static const float SLIGHT = 1e-3f, SLIGHT_COUNT = 0.1f;
/* Of a guessed row, the part that is spread evenly. */
static const float DOUBT = 0.01f;
/* Below 1, so that a row which one step would settle does not swing back and forth. */
static const float OVERSHOOT = 0.8f;

INLINE int64_t index_at(const void *indices, int wide, int64_t place) {
    return wide ? ((const uint32_t *)indices)[place] : ((const uint16_t *)indices)[place];
}

INLINE double value_at(const struct state *s, int64_t entry) {
    switch (s->value_type) {
    case UINT8: return ((const uint8_t *)s->values)[entry];
    case UINT16: return ((const uint16_t *)s->values)[entry];
    case FLOAT32: return ((const float *)s->values)[entry];
    default: return ((const double *)s->values)[entry];
    }
}

INLINE void read_amounts(const struct state *s, int64_t first, int64_t count, float scale) {
    float *restrict amounts = s->amounts;
    if (s->value_type == UINT8 && first + count + LANES <= s->starts[s->slices]) {
        /* The usual case, in whole vectors: the excess is cleared below. */
        const uint8_t *restrict values = (const uint8_t *)s->values + first;
        for (int64_t e = 0; e < count; e += LANES) *(vector *)(amounts + e) = widened(values + e) * scale;
    } else {
        for (int64_t e = 0; e < count; e++) amounts[e] = value_at(s, first + e) * scale;
    }
    *(vector *)(amounts + count) = splat(0);
}

INLINE vector *first_of_mode(const struct state *s, float *rows, int mode) {
    return row_at((vector *)rows, s->first_row[mode], s->width / LANES);
}

INLINE void multiply_rows(const struct state *s, int64_t first, int64_t count, int64_t n, int64_t modes,
                          int wide) {
    const vector *rows[MOST_MODES], *counts[MOST_MODES];
    int large[MOST_MODES];
    for (int m = 0; m < modes; m++) {
        rows[m] = first_of_mode(s, s->rows, m);
        counts[m] = s->counts ? first_of_mode(s, s->counts, m) : rows[m];
        large[m] = s->large[m];
    }
    const void *indices = s->indices;
    const int64_t ahead = first + 2 * count <= s->starts[s->slices] ? count * modes : 0;
    vector *product = (vector *)s->products;
    for (int64_t e = first; e < first + count; e++, product += n) {
        vector p[MOST_VECTORS];
        EACH(v) p[v] = splat(1);
#pragma GCC unroll 4
        for (int m = 0; m < modes; m++) {
            const int64_t place = e * modes + m, index = index_at(indices, wide, place);
            const vector *row = row_at(rows[m], index, n);
            EACH(v) p[v] *= row[v];
            if (!large[m]) continue;
            prefetch(counts[m] + index * n, n);
            prefetch(rows[m] + index_at(indices, wide, place + ahead) * n, n);
        }
        EACH(v) product[v] = p[v];
    }
}

/* The usual case of `multiply_rows`: three narrow indices, of which only the first may be of a large mode. */
INLINE void multiply_three(const struct state *s, int64_t first, int64_t count, int64_t n, int large, int counting) {
    const vector *outer = (const vector *)s->rows, *middle = first_of_mode(s, s->rows, 1);
    const vector *inner = first_of_mode(s, s->rows, 2), *counts = (const vector *)s->counts;
    const uint16_t *index = (const uint16_t *)s->indices + 3 * first, *end = index + 3 * count;
    const int64_t ahead = first + count + AHEAD <= s->starts[s->slices] ? 3 * AHEAD : 0;
    for (int64_t at = 0; at < 3 * count; at += 32) __builtin_prefetch(index + 16 * AHEAD + at);
    for (vector *product = (vector *)s->products; index < end; index += 3, product += n) {
        const vector *a = row_at(outer, index[0], n), *b = row_at(middle, index[1], n), *c = row_at(inner, index[2], n);
        if (large && counting) prefetch(row_at(counts, index[0], n), n);
        if (large) prefetch(row_at(outer, index[ahead], n), n);
        vector p[MOST_VECTORS];
        EACH(v) p[v] = b[v] * c[v] * a[v];
        EACH(v) product[v] = p[v];
    }
}

/* The entries of a run differ only in the middle one of three shared modes, as a rider's taps at one station
 * and on one fare do. It takes the other two rows once. */
INLINE int is_of_run(const uint16_t *index, uint16_t outer, uint16_t inner) {
    return index[0] == outer && index[2] == inner;
}

INLINE void multiply_runs(const struct state *s, int64_t first, int64_t count, int64_t n) {
    const vector *outer = (const vector *)s->rows, *middle = first_of_mode(s, s->rows, 1);
    const vector *inner = first_of_mode(s, s->rows, 2), *counts = s->counts ? (const vector *)s->counts : outer;
    const uint16_t *index = (const uint16_t *)s->indices + 3 * first, *end = index + 3 * count;
    for (int64_t at = 0; at < 3 * count; at += 32) __builtin_prefetch(index + 16 * AHEAD + at);
    if (first + count + AHEAD <= s->starts[s->slices])
        for (int64_t e = AHEAD; e < AHEAD + count; e += LONG_RUN) prefetch(outer + index[3 * e] * n, n);
    vector *product = (vector *)s->products;
    while (index < end) {
        const uint16_t one = index[0], other = index[2];
        const vector *a = row_at(outer, one, n), *c = row_at(inner, other, n);
        vector common[MOST_VECTORS];
        EACH(v) common[v] = a[v] * c[v];
        prefetch(counts + one * n, n);
        do {
            const vector *row = row_at(middle, index[1], n);
            EACH(v) product[v] = common[v] * row[v];
            product += n, index += 3;
        } while (index < end && is_of_run(index, one, other));
    }
}

INLINE void add_runs(struct state *s, int64_t first, int64_t count, const vector *own, int64_t n) {
    vector *outer = (vector *)s->counts, *middle = first_of_mode(s, s->counts, 1), *inner = first_of_mode(s, s->counts, 2);
    const uint16_t *index = (const uint16_t *)s->indices + 3 * first, *end = index + 3 * count;
    const vector *product = (const vector *)s->products;
    const float *ratio = s->ratios;
    vector weights[MOST_VECTORS];
    EACH(v) weights[v] = own[v];
    while (index < end) {
        const uint16_t one = index[0], other = index[2];
        vector sums[MOST_VECTORS];
        EACH(v) sums[v] = splat(0);
        do {
            vector *row = row_at(middle, index[1], n);
            const float scale = *ratio++;
            EACH(v) {
                vector part = product[v] * scale * weights[v];
                sums[v] += part;
                row[v] += part;
            }
            product += n, index += 3;
        } while (index < end && is_of_run(index, one, other));
        vector *a = row_at(outer, one, n), *c = row_at(inner, other, n);
        EACH(v) a[v] += sums[v];
        EACH(v) c[v] += sums[v];
    }
}

INLINE int has_usual_modes(const struct state *s) {
    return s->modes == 3 && !s->wide_indices && !s->large[1] && !s->large[2];
}

INLINE void multiply(const struct state *s, int64_t first, int64_t count, int64_t n) {
    const int is_usual = has_usual_modes(s);
    if (s->long_runs) multiply_runs(s, first, count, n);
    else if (is_usual && s->large[0] && s->counts) multiply_three(s, first, count, n, 1, 1);
    else if (is_usual && s->large[0]) multiply_three(s, first, count, n, 1, 0);
    else if (is_usual) multiply_three(s, first, count, n, 0, 0);
    else if (s->modes == 3 && !s->wide_indices) multiply_rows(s, first, count, n, 3, 0);
    else if (s->modes == 4 && !s->wide_indices) multiply_rows(s, first, count, n, 4, 0);
    else if (s->modes == 2) multiply_rows(s, first, count, n, 2, s->wide_indices);
    else multiply_rows(s, first, count, n, s->modes, s->wide_indices);
}

/* Buffers the values of some entries, and the products of their shared rows. Entries are then taken LANES
 * at a time: those past the end have no amount, so their stale products count for nothing. */
APART void gather_rows(const struct state *s, int64_t first, int64_t count) {
    read_amounts(s, first, count, 1 / s->unit);
    WITH_VECTORS(multiply(s, first, count, n))
}

APART void gather_tables(struct state *s, int64_t first, int64_t count, vector *sums) {
    read_amounts(s, first, count, 1 / s->unit);
    if (sums) WITH_VECTORS(multiply_tables(s, first, count, sums, n))
    else WITH_VECTORS(multiply_tables(s, first, count, NULL, n))
}

INLINE void gather(struct state *s, int64_t first, int64_t count) {
    if (s->is_tabled) gather_tables(s, first, count, NULL);
    else gather_rows(s, first, count);
}

/* The model at LANES buffered entries. */
INLINE vector predict(const vector *products, const vector *own, int64_t n) {
    vector terms[LANES];
#pragma GCC unroll 16
    for (int64_t e = 0; e < LANES; e++) {
        terms[e] = products[e * n] * own[0];
        EACH(v) if (v) terms[e] += products[e * n + v] * own[v];
    }
    return sum_each(terms);
}

INLINE void find_ratios(const struct state *s, int64_t count, const vector *own, int64_t n) {
    const vector *products = (const vector *)s->products, *amounts = (const vector *)s->amounts;
    vector *ratios = (vector *)s->ratios;
    for (int64_t group = 0; group * LANES < count; group++)
        ratios[group] = ratios_of(amounts[group], predict(products + group * LANES * n, own, n));
}

INLINE void add_growth(const struct state *s, int64_t count, vector *growth, int64_t n) {
    const vector *products = (const vector *)s->products;
    const float *ratios = s->ratios;
    vector even[MOST_VECTORS], odd[MOST_VECTORS]; /* Two sums, to hide an addition's latency. */
    EACH(v) even[v] = odd[v] = splat(0);
    for (int64_t e = 0; e < count; e += 2) {
        EACH(v) even[v] += ratios[e] * products[e * n + v];
        EACH(v) odd[v] += ratios[e + 1] * products[(e + 1) * n + v];
    }
    EACH(v) growth[v] += even[v] + odd[v];
}

INLINE void add_counts(struct state *s, int64_t first, int64_t count, const vector *own, int64_t n,
                       int64_t modes, int wide, int threaded) {
    vector *counts[MOST_MODES], *apart = threaded ? (vector *)s->tally->apart : NULL;
    int queued[MOST_MODES];
    for (int m = 0; m < modes; m++) {
        queued[m] = threaded && s->large[m];
        counts[m] = threaded && !queued[m] ? apart : (vector *)s->counts + s->first_row[m] * n;
        if (threaded && !queued[m]) apart += (s->first_row[m + 1] - s->first_row[m]) * n;
    }
    const void *indices = (const char *)s->indices + first * modes * (wide ? 4 : 2);
    const vector *product = (const vector *)s->products;
    vector weights[MOST_VECTORS];
    EACH(v) weights[v] = own[v];
    for (const float *ratio = s->ratios, *end = ratio + count; ratio < end; ratio++, product += n) {
        vector part[MOST_VECTORS];
        EACH(v) part[v] = rounded(product[v] * *ratio * weights[v]);
#pragma GCC unroll 4
        for (int m = 0; m < modes; m++) {
            const int64_t index = index_at(indices, wide, m);
            vector *row = row_at(counts[m], index, n);
            if (threaded && queued[m]) queue(s, s->first_row[m] + index, part, n);
            else EACH(v) row[v] += part[v];
        }
        indices = (const char *)indices + modes * (wide ? 4 : 2);
    }
}

INLINE void add_parts(struct state *s, int64_t first, int64_t count, const vector *own, int64_t n) {
    if (s->tally) add_counts(s, first, count, own, n, s->modes, s->wide_indices, 1);
    else if (s->is_tabled) add_to_tables(s, first, count, own, n);
    else if (s->long_runs) add_runs(s, first, count, own, n);
    else if (s->modes == 3 && !s->wide_indices) add_counts(s, first, count, own, n, 3, 0, 0);
    else if (s->modes == 4 && !s->wide_indices) add_counts(s, first, count, own, n, 4, 0, 0);
    else if (s->modes == 2) add_counts(s, first, count, own, n, 2, s->wide_indices, 0);
    else add_counts(s, first, count, own, n, s->modes, s->wide_indices, 0);
}

/* Shares each buffered value among the components, and adds the parts to its rows' counts. */
APART void scatter(struct state *s, int64_t first, int64_t count, const vector *own) {
    s->unspilled += count;
    WITH_VECTORS(add_parts(s, first, count, own, n))
    if (s->tally && s->unspilled > APART_ENTRIES) hand_in(s);
    if (!s->tally && room_in_counts(s) < 0) spill(s);
}

/* A slice is fitted in its observed counts. The model at its entries is made of those over `observed`. */
INLINE const vector *observed_of(const struct state *s, int64_t slice) {
    return s->slices_observed ? (const vector *)(s->slices_observed + slice * s->observed_stride) : NULL;
}

INLINE void load_own_row(const struct state *s, int64_t slice, vector *own, int64_t n) {
    const float *row = s->slice_rows + slice * s->rank;
    for (int64_t v = 0; v < n; v += CACHE_LINE_FLOATS / LANES) __builtin_prefetch(row + 4 * s->rank + v * LANES, 1);
    vector padded[MOST_VECTORS];
    if (s->rank != n * LANES) {
        padded[n - 1] = splat(0);
        row = memcpy(padded, row, s->rank * sizeof(float));
    }
    EACH(v) own[v] = ((const vector *)row)[v];
}

/* Reads a row of the slice mode, times the exposure. */
INLINE void read_own_row(const struct state *s, int64_t slice, vector *own, int64_t n) {
    EACH(v) own[v] = splat(1);
    if (s->slice_rows) load_own_row(s, slice, own, n);
    EACH(v) own[v] *= ((const vector *)s->exposure)[v];
}

/* In counts, for a row of this `mass`. */
INLINE vector without_negligible(const struct state *s, vector entries, float mass) {
    const vector least = splat(s->drop_negligible ? mass * NEGLIGIBLE : 0);
    return (vector)((mask)(entries * (float)s->unit) & ~(entries < least));
}

INLINE void write_own_row(const struct state *s, int64_t slice, const vector *own, int64_t n) {
    if (!s->slice_counts) return;
    float *row = s->slice_counts + slice * s->rank;
    vector padded[MOST_VECTORS], *out = s->rank == n * LANES ? (vector *)row : padded;
    const float mass = total(own, n);
    EACH(v) out[v] = without_negligible(s, own[v], mass);
    if (out == padded) memcpy(row, padded, s->rank * sizeof(float));
}

/* Minimises row - counts * log(row) + ridge * (lift * row)^2, entry by entry. */
static TARGET __attribute__((noinline)) vector shrink(vector counts, vector lift, double ridge) {
    for (int64_t lane = 0; lane < LANES; lane++)
        counts[lane] *= 2 / (1 + sqrt(1 + 8 * ridge * counts[lane] * lift[lane] * lift[lane]));
    return counts;
}

/* How fast each entry of a slice's row would grow in an EM step. */
INLINE void find_growth(struct state *s, int64_t first, int64_t end, int gathered, const vector *row,
                        vector *growth, int64_t n) {
    EACH(v) growth[v] = splat(0);
    for (int64_t piece = first; piece < end; piece += s->buffered) {
        int64_t count = smaller(end - piece, s->buffered);
        if (!gathered || end - first > s->buffered) gather(s, piece, count);
        find_ratios(s, count, row, n);
        add_growth(s, count, growth, n);
    }
}

/* How many EM steps the next move should be worth, from how the growth changed over the last one (Barzilai and
 * Borwein, "Two-point step size gradient methods", 1988). Where components overlap, that is hundreds. */
INLINE float stride(const vector *row, const vector *growth, const vector *last_row, const vector *last_growth,
                    int64_t n) {
    vector along = splat(0), bend = splat(0);
    EACH(v) {
        const vector fall = last_growth[v] - growth[v];
        along += (row[v] - last_row[v]) * fall;
        bend += row[v] * fall * fall;
    }
    const float steps = sum(along) / (sum(bend) + 1e-37f);
    return steps > 1 ? steps : 1;
}

/* Replaces an even row by the sum of the slice's products, which spares about one step. It gathers them. */
INLINE int guess_row(struct state *s, int64_t first, int64_t count, vector *own, int64_t n) {
    if (!s->is_tabled || count > s->buffered || s->most_inner < 2) return 0;
    const vector *exposure = (const vector *)s->exposure;
    vector apart = splat(0), sums[MOST_VECTORS], mass = splat(0);
    EACH(v) apart += (vector)((mask)magnitude(own[v] - own[0][0]) & (exposure[v] > 0));
    if (sum(apart) != 0) return 0;
    gather_tables(s, first, count, sums);
    for (int64_t e = 0; e < count; e += LANES) mass += *(const vector *)(s->amounts + e);
    const float scale = (1 - DOUBT) / (total(sums, n) + 1e-30f), all = sum(mass);
    EACH(v) own[v] = (vector)((mask)((sums[v] * scale + DOUBT / s->rank) * all) & (exposure[v] > 0));
    return 1;
}

enum products { UNGATHERED, GATHERED, NARROWED };

/* Takes EM steps on a slice's row until it settles. `before` is the row before the last step. Both are left at
 * full exposure. Lanes without `exposure` are padding, and stay at zero. */
INLINE void settle_row(struct state *s, int64_t slice, enum products products, const vector *exposure, vector *own,
                       vector *before, int64_t n) {
    const int64_t first = s->starts[slice], end = s->starts[slice + 1];
    vector growth[MOST_VECTORS], last_row[MOST_VECTORS], last_growth[MOST_VECTORS];
    const vector *observed = observed_of(s, slice);
    vector lifts[MOST_VECTORS], exposed[MOST_VECTORS];
    EACH(v) lifts[v] = splat(1);
    if (observed) EACH(v) own[v] *= observed[v], lifts[v] /= observed[v];
    EACH(v) before[v] = last_row[v] = last_growth[v] = own[v];
    for (int step = 0; step < s->most_inner; step++) {
        EACH(v) before[v] = larger((vector)((mask)splat(1e-12f) & (exposure[v] > 0)), own[v]);
        EACH(v) exposed[v] = before[v];
        if (observed) EACH(v) exposed[v] *= lifts[v];
#if LANES >= NARROW
        if (products == NARROWED) growth[0] = narrow_growth(s, end - first, exposed[0]);
#endif
        if (products != NARROWED) find_growth(s, first, end, products == GATHERED || step > 0, exposed, growth, n);
        if (observed) EACH(v) growth[v] *= lifts[v];
        vector change = splat(0);
        EACH(v) {
            own[v] = before[v] * growth[v];
            if (s->ridge > 0) {
                own[v] = shrink(own[v], lifts[v], s->ridge * s->unit);
                growth[v] = own[v] / (before[v] + 1e-30f);
            }
            change += magnitude(own[v] - before[v]);
        }
        const float mass = total(own, n);
        const int settled = step + 1 == s->most_inner || sum(change) <= mass * (float)s->tolerance;
        /* EM creeps, so go on in the same direction. And it would take long to raise an entry from near zero. */
        float onward = step > 0 && !settled ? OVERSHOOT : 0, lift = mass * (float)s->slice_floor;
        if (step > 1 && !settled) onward = stride(before, growth, last_row, last_growth, n) - 1;
        EACH(v) {
            const vector rise = lesser(growth[v] - 1, splat(1));
            const vector further = larger(lesser(onward * rise, splat(OVERSHOOT)), splat(-OVERSHOOT));
            own[v] = larger(own[v] * (1 + further), lift * rise);
            last_row[v] = before[v], last_growth[v] = growth[v];
        }
        const float rescale = mass / (total(own, n) + 1e-30f);
        EACH(v) own[v] *= rescale;
        if (settled) break;
    }
    if (observed) EACH(v) own[v] *= lifts[v], before[v] *= lifts[v];
}

INLINE void fit_own_row(struct state *s, int64_t slice, vector *own, vector *before, int64_t n) {
    read_own_row(s, slice, own, n);
    const int is_gathered = guess_row(s, s->starts[slice], s->starts[slice + 1] - s->starts[slice], own, n);
    settle_row(s, slice, is_gathered ? GATHERED : UNGATHERED, (const vector *)s->exposure, own, before, n);
}

INLINE void visit_slice(struct state *s, int64_t slice, int64_t n) {
    int64_t first = s->starts[slice], end = s->starts[slice + 1];
    vector own[MOST_VECTORS], before[MOST_VECTORS];
    if (first == end) {
        if (s->slice_counts) memset(s->slice_counts + slice * s->rank, 0, s->rank * sizeof(float));
        return;
    }
    fit_own_row(s, slice, own, before, n);
    write_own_row(s, slice, own, n);
    if (!s->counts) return;
    for (int64_t piece = first; piece < end; piece += s->buffered) {
        int64_t count = smaller(end - piece, s->buffered);
        if (end - first > s->buffered) {
            gather(s, piece, count);
            find_ratios(s, count, before, n);
        }
        scatter(s, piece, count, before);
    }
}

/* The sum of value * log(model + guard) over a slice, with its row as it is. The values are small integers,
 * so that their products with the exponents are exact, and only the mantissas' logarithms are rounded. */
INLINE double row_likelihood(struct state *s, int64_t slice, const vector *own, float guard, enum products kind,
                             int64_t n) {
    int64_t first = s->starts[slice], end = s->starts[slice + 1];
    const int gathered = kind != UNGATHERED && end - first <= s->buffered;
    const int64_t vectors = kind == NARROWED ? NARROW : LANES * n; /* For LANES entries. */
    double likelihood = 0;
    for (int64_t piece = first; piece < end; piece += EXACT_ENTRIES) {
        int64_t count = smaller(end - piece, EXACT_ENTRIES);
        const vector *products = (const vector *)s->products + (gathered ? (piece - first) / LANES * vectors : 0);
        if (!gathered) gather(s, piece, count);
        read_amounts(s, piece, count, 1);
        vector doublings = splat(0), rest = splat(0), exponent;
        for (int64_t e = 0; e < count; e += LANES, products += vectors) {
            const vector amounts = *(const vector *)(s->amounts + e);
            const vector model = (kind == NARROWED ? narrow_model(products, own[0]) : predict(products, own, n)) + guard;
            rest += amounts * (log_of_mantissa(model, &exponent) + 0 * model); /* An overflow gives NaN. */
            doublings += amounts * exponent;
        }
        likelihood += sum(doublings) * M_LN2 + sum(rest);
    }
    return likelihood;
}

INLINE double slice_likelihood(struct state *s, int64_t slice, float guard, int gathered, int64_t n) {
    vector own[MOST_VECTORS];
    load_own_row(s, slice, own, n);
    return row_likelihood(s, slice, own, guard, gathered ? GATHERED : UNGATHERED, n);
}

/* Fits a slice's row, and returns its loss in mean values: the row's sum and its ridge penalty, less the sum
 * of value * log(model). */
INLINE double estimate_slice_progress(struct state *s, int64_t slice, int64_t n) {
    int64_t first = s->starts[slice], end = s->starts[slice + 1];
    vector own[MOST_VECTORS], before[MOST_VECTORS], cost = splat(0);
    fit_own_row(s, slice, own, before, n);
    write_own_row(s, slice, own, n);
    EACH(v) cost += own[v] * (1 + (float)(s->ridge * s->unit) * own[v]);
    const vector *observed = observed_of(s, slice);
    if (observed) EACH(v) cost -= own[v] * (1 - observed[v]);
    double loss = sum(cost);
    for (int64_t piece = first; piece < end; piece += s->buffered) {
        int64_t count = smaller(end - piece, s->buffered);
        if (!s->most_inner || end - first > s->buffered) gather(s, piece, count);
        for (int64_t e = 0; e < count; e += LANES) {
            vector model = predict((const vector *)s->products + e * n, own, n);
            loss -= sum(*(const vector *)(s->amounts + e) * logarithm(model * (float)(1 / s->row_scale) + 1e-37f));
        }
    }
    return loss;
}

#define EACH_SLICE for (int64_t slice = first; slice < end; slice++)

static TARGET void visit(struct state *s, const void *none, int64_t first, int64_t end, double *sums) {
    (void)none, (void)sums;
    WITH_VECTORS(EACH_SLICE visit_slice(s, slice, n))
}

static TARGET void likelihood(struct state *s, const void *details, int64_t first, int64_t end, double *sums) {
    const float guard = *(const double *)details;
    switch (s->width / LANES) {
    case 1: EACH_SLICE *sums += slice_likelihood(s, slice, guard, 0, 1); break;
    case 2: EACH_SLICE *sums += slice_likelihood(s, slice, guard, 0, 2); break;
    case 4: EACH_SLICE *sums += slice_likelihood(s, slice, guard, 0, 4); break;
    default: EACH_SLICE *sums += slice_likelihood(s, slice, guard, 0, s->width / LANES);
    }
}

#if LANES >= NARROW
APART void gather_narrowed(const struct state *s, int64_t first, int64_t count, mask components) {
    if (has_usual_modes(s) && !s->long_runs && first + count + AHEAD + LANES <= s->starts[s->slices]) {
        read_amounts(s, first, count, 1 / s->unit);
        WITH_VECTORS(narrow_products(s, (const uint16_t *)s->indices + 3 * first, 0, count, components, n))
    } else {
        gather_rows(s, first, count);
        narrow_products(s, NULL, 1, count, components, s->width / LANES);
    }
}

/* As `refit_slice`, unless the row has too many components. */
INLINE int refit_narrowed(struct state *s, int64_t slice, double *likelihood, int64_t n) {
    const int64_t first = s->starts[slice], count = s->starts[slice + 1] - first;
    if (!s->narrows || count > s->buffered) return 0;
    vector whole[MOST_VECTORS], own = splat(0), before;
    chosen components;
    read_own_row(s, slice, whole, n);
    const float least = lesser(splat(SLIGHT * total(whole, n)), splat(SLIGHT_COUNT / s->unit))[0];
    const int live = choose(whole, least, &components, n);
    if (!live || live > NARROW) return 0;
    EACH(v) own = picked(own, whole[v], components.lanes, v, 0);
    gather_narrowed(s, first, count, components.lanes);
    const vector exposure = own;
    settle_row(s, slice, NARROWED, &exposure, &own, &before, 1);
    own = without_negligible(s, own, sum(own));
    float *row = s->slice_counts + slice * s->rank;
    memset(row, 0, s->rank * sizeof(float));
    for (int r = 0; r < live; r++) row[components.each[r]] = own[r];
    *likelihood = row_likelihood(s, slice, &own, s->guard, NARROWED, 1);
    return 1;
}
#endif

/* Scores a row that has just been fitted in place, while its products are in the buffer. */
INLINE double refit_slice(struct state *s, int64_t slice, int64_t n) {
#if LANES >= NARROW
    double likelihood;
    if (refit_narrowed(s, slice, &likelihood, n)) return likelihood;
#endif
    vector own[MOST_VECTORS], before[MOST_VECTORS];
    fit_own_row(s, slice, own, before, n);
    write_own_row(s, slice, own, n);
    return slice_likelihood(s, slice, s->guard, s->most_inner > 0, n);
}

static TARGET void refit_and_score(struct state *s, const void *none, int64_t first, int64_t end, double *sums) {
    (void)none;
    switch (s->width / LANES) {
    case 1: EACH_SLICE *sums += refit_slice(s, slice, 1); break;
    case 2: EACH_SLICE *sums += refit_slice(s, slice, 2); break;
    case 4: EACH_SLICE *sums += refit_slice(s, slice, 4); break;
    default: EACH_SLICE *sums += refit_slice(s, slice, s->width / LANES);
    }
}

static TARGET void progress_estimate(struct state *s, const void *details, int64_t first, int64_t end, double *sums) {
    (void)sums;
    double *losses = *(double *const *)details;
    switch (s->width / LANES) {
    case 1: EACH_SLICE losses[slice] = estimate_slice_progress(s, slice, 1); break;
    case 2: EACH_SLICE losses[slice] = estimate_slice_progress(s, slice, 2); break;
    case 4: EACH_SLICE losses[slice] = estimate_slice_progress(s, slice, 4); break;
    default: EACH_SLICE losses[slice] = estimate_slice_progress(s, slice, s->width / LANES);
    }
}
