/* Vectors of LANES floats. The including file defines LANES, TARGET and the shuffles' index lists. */
#pragma once
#include "poisson.h"
#if LANES > 4
#include <immintrin.h>
#endif

#define INLINE static inline __attribute__((always_inline)) TARGET
#define EACH(v) _Pragma("GCC unroll 8") for (int64_t v = 0; v < n; v++)

typedef float vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t mask __attribute__((vector_size(4 * LANES)));

#ifdef __clang__
#define SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (mask){__VA_ARGS__})
#endif

INLINE vector splat(float x) { return x - (vector){0}; }

/* LANES bytes. Compilers take several instructions more for the loop. */
INLINE vector widened(const uint8_t *bytes) {
#if LANES == 16
    return _mm512_cvtepi32_ps(_mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)bytes)));
#elif LANES == 8
    return _mm256_cvtepi32_ps(_mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i *)bytes)));
#else
    return (vector){bytes[0], bytes[1], bytes[2], bytes[3]};
#endif
}

/* Returns b where either is NaN. */
INLINE vector larger(vector a, vector b) {
#if LANES == 16
    return _mm512_max_ps(a, b);
#elif LANES == 8
    return _mm256_max_ps(a, b);
#else
    mask take_a = a > b;
    return (vector)(((mask)a & take_a) | ((mask)b & ~take_a));
#endif
}

/* Likewise. */
INLINE vector lesser(vector a, vector b) {
#if LANES == 16
    return _mm512_min_ps(a, b);
#elif LANES == 8
    return _mm256_min_ps(a, b);
#else
    return -larger(-a, -b);
#endif
}

/* The address is put in a register of its own. Compilers would work it out again for each of the row's vectors,
 * which takes more instructions than the arithmetic does. */
INLINE vector *row_at(const vector *rows, uint64_t index, int64_t n) {
    vector *row = (vector *)rows + index * n;
    __asm__("" : "+r"(row));
    return row;
}

/* Keeps a product from being fused into each of the sums that it goes to, which costs a copy for each. */
INLINE vector rounded(vector product) {
#if LANES > 4
    __asm__("" : "+v"(product));
#endif
    return product;
}

INLINE vector magnitude(vector a) { return (vector)((mask)a & INT32_MAX); }

/* For normal, positive numbers, to about 3e-8. The series is that of 2 atanh, around a mantissa of 1. */
INLINE vector log_of_mantissa(vector x, vector *exponent) {
    mask doublings = ((mask)x - 0x3f3504f3) >> 23;
    vector mantissa = (vector)((mask)x - doublings * (1 << 23));
    vector z = (mantissa - 1) / (mantissa + 1), zz = z * z;
    *exponent = __builtin_convertvector(doublings, vector);
    return z * (2 + zz * (2 / 3.f + zz * (2 / 5.f + zz * (2 / 7.f + zz * (2 / 9.f)))));
}

INLINE vector logarithm(vector x) {
    vector exponent, rest = log_of_mantissa(x, &exponent);
    return exponent * 0.69314718f + rest;
}

/* Of numbers between -87 and 87, to about 1e-4. */
INLINE vector exponential(vector x) {
    mask biased = __builtin_convertvector(x * 1.44269504f + 127.5f, mask);
    vector r = x - __builtin_convertvector(biased - 127, vector) * 0.69314718f;
    return (vector)(biased << 23) * (1 + r * (1 + r * (0.5f + r * (1 / 6.f + r * (1 / 24.f)))));
}

/* Adds neighbouring floats within each group of four, where shuffles are cheapest. */
INLINE vector add_floats(vector a, vector b) { return SHUFFLE(a, b, EVEN_FLOATS) + SHUFFLE(a, b, ODD_FLOATS); }

#if LANES > 4
/* Adds neighbouring groups of four. */
INLINE vector add_quads(vector a, vector b) { return SHUFFLE(a, b, EVEN_QUADS) + SHUFFLE(a, b, ODD_QUADS); }
#endif

/* Lane i of the result is the sum of v[i]: LANES sums for three instructions each. */
INLINE vector sum_each(const vector v[LANES]) {
    vector quads[LANES / 4];
#pragma GCC unroll 4
    for (int i = 0; i < LANES; i += 4)
        quads[i / 4] = add_floats(add_floats(v[i], v[i + 1]), add_floats(v[i + 2], v[i + 3]));
#if LANES == 16
    return add_quads(add_quads(quads[0], quads[1]), add_quads(quads[2], quads[3]));
#elif LANES == 8
    return add_quads(quads[0], quads[1]);
#else
    return quads[0];
#endif
}

INLINE float sum(vector v) {
#if LANES == 16
    return _mm512_reduce_add_ps(v);
#elif LANES == 8
    __m128 quad = _mm256_castps256_ps128(v) + _mm256_extractf128_ps(v, 1);
    quad += _mm_movehl_ps(quad, quad);
    return quad[0] + quad[1];
#else
    v = add_floats(v, v);
    return add_floats(v, v)[0];
#endif
}

enum { MOST_VECTORS = MOST_WIDTH / LANES, CACHE_LINE_FLOATS = 16 };

enum { AHEAD = 64 }; /* Entries, whose rows are asked for. */

/* Runs a statement with `n` as a constant for the common ranks. */
#define WITH_VECTORS(...)                                    \
    switch (s->width / LANES) {                              \
    case 1: { enum { n = 1 }; __VA_ARGS__; break; }          \
    case 2: { enum { n = 2 }; __VA_ARGS__; break; }          \
    case 3: { enum { n = 3 }; __VA_ARGS__; break; }          \
    case 4: { enum { n = 4 }; __VA_ARGS__; break; }          \
    case 6: { enum { n = 6 }; __VA_ARGS__; break; }          \
    case 8: { enum { n = 8 }; __VA_ARGS__; break; }          \
    default: { const int64_t n = s->width / LANES; __VA_ARGS__; } \
    }

/* A loop over entries has a function to itself, and so all the registers. */
#define APART static TARGET __attribute__((noinline))

/* For a mode whose rows outgrow the level-2 cache. */
INLINE void prefetch(const vector *row, int64_t n) {
    for (int64_t v = 0; v < n; v += CACHE_LINE_FLOATS / LANES) __builtin_prefetch(row + v, 0, 2);
}

INLINE float total(const vector *row, int64_t n) {
    vector lanes = splat(0);
    EACH(v) lanes += row[v];
    return sum(lanes);
}

/* Each value over the model there. The guards keep a ratio finite. */
INLINE vector ratios_of(vector amounts, vector model) { return amounts / (model + (amounts * 1e-30f + 1e-37f)); }

#if LANES > 4
INLINE uint32_t bits_above(vector a, float least) {
#if LANES == 16
    return _mm512_cmp_ps_mask(a, splat(least), _CMP_GT_OQ);
#else
    return _mm256_movemask_ps(_mm256_cmp_ps(a, splat(least), _CMP_GT_OQ));
#endif
}
#endif
