/* A slice in only the components that its row has, for the last refit. It needs vectors of at least 8 floats.
 *
 * The products of those components are picked out and transposed, so that a vector has one component of LANES
 * entries. A step then takes about two instructions an entry, whatever the rank. */
#pragma once
#include "poisson.h"
#include "vector.h"

#define NARROW 8

/* The model at LANES narrowed entries. */
INLINE vector narrow_model(const vector *products, vector row) {
    vector even = splat(0), odd = splat(0);
    for (int r = 0; r < NARROW; r += 2) even += products[r] * row[r % LANES], odd += products[r + 1] * row[(r + 1) % LANES];
    return even + odd;
}

#if LANES >= NARROW
/* The component in each of a vector's lanes, NARROW at a time, or -1. */
typedef union {
    mask lanes;
    int32_t each[LANES];
} chosen;

/* Returns how many entries of the row are above `least`. The first NARROW of them go to `into`. */
INLINE int choose(const vector *row, float least, chosen *into, int64_t n) {
    int count = 0;
    into->lanes = (mask){0} - 1;
    for (int64_t first = 0; first < n; first += 64 / LANES) {
        uint64_t bits = 0;
        for (int64_t v = first; v < smaller(n, first + 64 / LANES); v++)
            bits |= (uint64_t)bits_above(row[v], least) << (v - first) * LANES;
        for (; bits; bits &= bits - 1, count++)
            for (int lane = count % NARROW; lane < LANES; lane += NARROW)
                into->each[lane] = first * LANES + __builtin_ctzll(bits);
    }
    return count;
}

/* Takes from `from`, the row's vector `v`, the chosen components that it has, in the lanes of entry `half`. */
INLINE vector picked(vector so_far, vector from, mask components, int64_t v, int half) {
#if LANES == 16
    const __mmask16 has = _mm512_mask_cmpeq_epi32_mask(0xff << 8 * half, (__m512i)(components >> 4), _mm512_set1_epi32(v));
    return _mm512_mask_permutexvar_ps(so_far, has, (__m512i)components, from);
#else
    (void)half;
    const vector has = (vector)((mask)splat(1) & (components >> 3 == (int)v));
    return so_far + has * _mm256_permutevar8x32_ps(from, (__m256i)components);
#endif
}

/* Gives NARROW vectors for each LANES entries: from the buffered products, in place, or else from the rows of three
 * shared modes at `index`. It reads up to AHEAD + LANES entries past the end of those. */
INLINE void narrow_products(const struct state *s, const uint16_t *index, int is_buffered, int64_t count, mask components,
                            int64_t n) {
    vector *out = (vector *)s->products;
    const vector *outer = (const vector *)s->rows, *middle = outer, *inner = outer;
    if (!is_buffered) middle += s->first_row[1] * n, inner += s->first_row[2] * n;
    for (const vector *in = out; count > 0; count -= LANES, in += LANES * n, out += NARROW) {
        vector rows[NARROW], fours[2][4];
#pragma GCC unroll 8
        for (int i = 0; i < NARROW; i++) {
            rows[i] = splat(0);
            for (int half = 0; half < LANES / NARROW; half++) {
                const int entry = i / 4 * (LANES / 2) + 4 * half + i % 4;
                if (is_buffered) {
                    EACH(v) rows[i] = picked(rows[i], in[entry * n + v], components, v, half);
                    continue;
                }
                const uint16_t *at = index + 3 * entry;
                const vector *a = row_at(outer, at[0], n), *b = row_at(middle, at[1], n), *c = row_at(inner, at[2], n);
                prefetch(row_at(outer, at[3 * AHEAD], n), n);
                EACH(v) rows[i] = picked(rows[i], b[v] * c[v] * a[v], components, v, half);
            }
        }
        if (!is_buffered) {
            index += 3 * LANES;
            for (int at = 0; at < 3 * LANES; at += 32) __builtin_prefetch(index + 16 * AHEAD + at);
        }
        for (int i = 0; i < 2; i++) {
            const vector *r = rows + 4 * i;
            const vector a = SHUFFLE(r[0], r[1], EVEN_FLOATS), b = SHUFFLE(r[2], r[3], EVEN_FLOATS);
            const vector c = SHUFFLE(r[0], r[1], ODD_FLOATS), d = SHUFFLE(r[2], r[3], ODD_FLOATS);
            fours[i][0] = SHUFFLE(a, b, EVEN_FLOATS), fours[i][2] = SHUFFLE(a, b, ODD_FLOATS);
            fours[i][1] = SHUFFLE(c, d, EVEN_FLOATS), fours[i][3] = SHUFFLE(c, d, ODD_FLOATS);
        }
        for (int r = 0; r < 4; r++) {
            out[r] = SHUFFLE(fours[0][r], fours[1][r], EVEN_QUADS);
            out[r + 4] = SHUFFLE(fours[0][r], fours[1][r], ODD_QUADS);
        }
    }
}

INLINE vector narrow_growth(const struct state *s, int64_t count, vector row) {
    const vector *products = (const vector *)s->products, *amounts = (const vector *)s->amounts;
    vector sums[LANES] = {0};
    for (; count > 0; count -= LANES, products += NARROW, amounts++) {
        const vector ratios = ratios_of(*amounts, narrow_model(products, row));
        for (int r = 0; r < NARROW; r++) sums[r] += ratios * products[r];
    }
    return sum_each(sums);
}
#endif
