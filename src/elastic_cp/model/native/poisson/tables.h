/* The shared rows as two small tables, for sweeps that count. It is built once for each instruction set.
 *
 * One table has the rows of the `outer` mode, and the other the products of all the others' rows. A row is
 * scaled to sum to 1, which changes no share of an entry, and rounded to bfloat16. A word holds a float of each
 * of two vectors. So at rank 32 an entry reads two cache lines in place of six, and adds to four. */
#pragma once
#include "poisson.h"
#include "vector.h"

enum { LEAST_DECODED = 512 };

INLINE int64_t halved(int64_t n) { return (n + 1) / 2; }

/* A `place` is a row's number times the bytes of a vector. */
INLINE vector *row_in(const float *table, uint64_t place, int64_t n) {
    return row_at((const vector *)((const char *)table + place * n), 0, n);
}

/* The low half is not masked when the high one is read, so it takes part in rounding that. */
INLINE void pack_row(const vector *row, vector *out, int64_t n) {
    const float scale = 1 / (total(row, n) + 1e-37f);
    for (int64_t v = 0; v < n / 2; v++) {
        const mask low = ((mask)(row[2 * v + 1] * scale) + 0x8000) >> 16;
        const mask high = (mask)larger(row[2 * v] * scale, splat(1e-37f));
        out[v] = (vector)(((high - low + 0x8000) & ~0xffff) | low);
    }
    if (n % 2) out[n / 2] = row[n - 1] * scale;
}

INLINE vector unpacked(const vector *row, int64_t v) {
    return v % 2 ? (vector)((mask)row[v / 2] << 16) : row[v / 2];
}

INLINE void pack_rows(struct state *s, int64_t n) {
    const vector *rows = (const vector *)s->rows;
    vector *out = (vector *)s->tables;
    for (int64_t joint = 0; joint < s->joint_rows; joint++, out += halved(n)) {
        vector product[MOST_VECTORS];
        EACH(v) product[v] = splat(1);
        for (int m = 0; m < s->modes; m++)
            if (m != s->outer) {
                const vector *row = rows + row_of_joint(s, joint, m) * n;
                EACH(v) product[v] *= row[v];
            }
        pack_row(product, out, n);
    }
    for (int64_t row = s->first_row[s->outer]; row < s->first_row[s->outer + 1]; row++, out += halved(n))
        pack_row(rows + row * n, out, n);
}

static TARGET void pack_tables(struct state *s) {
    WITH_VECTORS(pack_rows(s, n))
    s->is_packed = 1;
}

INLINE void spread_rows(struct state *s, int64_t n) {
    vector *joint_counts = (vector *)s->joint_counts;
    for (int64_t joint = 0; joint < s->joint_rows; joint++, joint_counts += n) {
        for (int m = 0; m < s->modes; m++)
            if (m != s->outer) {
                vector *row = (vector *)s->counts + row_of_joint(s, joint, m) * n;
                EACH(v) row[v] += joint_counts[v];
            }
        EACH(v) joint_counts[v] = splat(0);
    }
}

/* Moves them to the counts of their modes. */
static TARGET void spread_joint_counts(struct state *s) { WITH_VECTORS(spread_rows(s, n)) }

INLINE void decode_modes(const struct state *s, int64_t first, int64_t count, const int modes, uint32_t *restrict outer,
                         uint32_t *restrict joint) {
    const uint16_t *restrict indices = (const uint16_t *)s->indices + first * modes;
    uint16_t strides[MOST_MODES], is_outer[MOST_MODES];
    for (int m = 0; m < modes; m++) strides[m] = s->joint_strides[m], is_outer[m] = m == s->outer;
    for (int64_t e = 0; e < count; e++) {
        uint16_t one = 0, other = 0;
#pragma GCC unroll 3
        for (int m = 0; m < modes; m++)
            one += indices[e * modes + m] * is_outer[m], other += indices[e * modes + m] * strides[m];
        outer[e] = one * (uint32_t)sizeof(vector), joint[e] = other * (uint32_t)sizeof(vector);
    }
}

/* Finds the places of some entries in both tables. Those past the block's end get the first rows. */
APART void decode(struct state *s, int64_t first, int64_t count) {
    uint32_t *outer = s->places, *joint = outer + s->buffered + PLACES_BEYOND;
    const int64_t real = smaller(count, s->starts[s->slices] - first);
    if (s->modes == 3) decode_modes(s, first, real, 3, outer, joint);
    else if (s->modes == 2) decode_modes(s, first, real, 2, outer, joint);
    else decode_modes(s, first, real, s->modes, outer, joint);
    for (int64_t e = real; e < count; e++) outer[e] = joint[e] = 0;
    s->decoded_first = first, s->decoded_end = first + count;
}

INLINE const uint32_t *places_of(struct state *s, int64_t first, int64_t count) {
    if (first < s->decoded_first || first + count + AHEAD + 4 > s->decoded_end)
        decode(s, first, count + AHEAD + 4 > LEAST_DECODED ? count + AHEAD + 4 : LEAST_DECODED);
    return s->places + (first - s->decoded_first);
}

/* As `multiply`, four entries at a time. With `sums`, it adds up each product times its amount. */
INLINE void multiply_tables(struct state *s, int64_t first, int64_t count, vector *sums, int64_t n) {
    const uint32_t *outer = places_of(s, first, count), *end = outer + count;
    const int64_t to_joint = s->buffered + PLACES_BEYOND;
    const float *joint_rows = s->tables, *outer_rows = joint_rows + s->joint_rows * halved(n) * LANES;
    const float *counts = s->counts + s->first_row[s->outer] * s->width, *amount = s->amounts;
    const uint16_t *later = (const uint16_t *)s->indices + (first + 2 * LEAST_DECODED) * s->modes;
    for (int64_t at = 0; at < count * s->modes; at += 32) __builtin_prefetch(later + at, 0, 2);
    vector own[MOST_VECTORS];
    EACH(v) own[v] = splat(0);
    for (vector *product = (vector *)s->products; outer < end; outer += 4, amount += 4, product += 4 * n) {
#pragma GCC unroll 4
        for (int e = 0; e < 4; e++) {
            const vector *a = row_in(outer_rows, outer[e], halved(n));
            const vector *b = row_in(joint_rows, outer[to_joint + e], halved(n));
            prefetch(row_in(counts, outer[e], n), n);
            prefetch(row_in(outer_rows, outer[e + AHEAD], halved(n)), halved(n));
            vector p[MOST_VECTORS];
            EACH(v) p[v] = unpacked(a, v) * unpacked(b, v);
            EACH(v) product[e * n + v] = p[v];
            if (sums) EACH(v) own[v] += amount[e] * p[v];
        }
    }
    if (sums) EACH(v) sums[v] = own[v];
}

/* As `add_counts`. Entries past the end have no ratio. */
INLINE void add_to_tables(struct state *s, int64_t first, int64_t count, const vector *own, int64_t n) {
    const uint32_t *outer = places_of(s, first, count), *end = outer + count;
    const int64_t to_joint = s->buffered + PLACES_BEYOND;
    const float *outer_counts = s->counts + s->first_row[s->outer] * s->width, *joint_counts = s->joint_counts;
    const float *ratio = s->ratios;
    vector weights[MOST_VECTORS];
    EACH(v) weights[v] = own[v];
    for (const vector *product = (const vector *)s->products; outer < end; outer += 2, ratio += 2, product += 2 * n) {
#pragma GCC unroll 2
        for (int e = 0; e < 2; e++) {
            vector *a = row_in(outer_counts, outer[e], n), *b = row_in(joint_counts, outer[to_joint + e], n);
            vector part[MOST_VECTORS];
            EACH(v) part[v] = rounded(product[e * n + v] * ratio[e] * weights[v]);
            EACH(v) a[v] += part[v];
            EACH(v) b[v] += part[v];
        }
    }
}
