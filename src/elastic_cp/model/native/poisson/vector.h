/* Vectors of LANES floats. The including file defines LANES, TARGET and the shuffles' index lists. */
#pragma once
#include <stdint.h>

#define INLINE static inline __attribute__((always_inline)) TARGET

typedef float vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t mask __attribute__((vector_size(4 * LANES)));

#ifdef __clang__
#define SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (mask){__VA_ARGS__})
#endif

INLINE vector splat(float x) { return x - (vector){0}; }

/* Returns b where either is NaN. */
INLINE vector larger(vector a, vector b) {
    mask take_a = a > b;
    return (vector)(((mask)a & take_a) | ((mask)b & ~take_a));
}

INLINE vector magnitude(vector a) { return (vector)((mask)a & INT32_MAX); }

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
    v = add_floats(v, v);
    v = add_floats(v, v);
#if LANES > 4
    for (int quads = LANES / 4; quads > 1; quads /= 2) v = add_quads(v, v);
#endif
    return v[0];
}
