/* The log links' costs and gradients at a pool of absent cells, which are most of their work. Part of loops.h.
 * It is a matrix product, an exponential and another product, fused so that the model stays in the first cache. */
#include <string.h>

typedef int32_t Bits __attribute__((vector_size(4 * LANES)));

#ifndef LESSER
INLINE Vector either(Bits first, Vector a, Vector b) { return (Vector)(((Bits)a & first) | ((Bits)b & ~first)); }
#define LESSER(a, b) either((a) < (b), a, b)
#define GREATER(a, b) either((a) > (b), a, b)
#endif

enum { MOST_EXPONENT = 35 };

/* To 2e-7, of x held between -40 and that, so that sums of the result stay normal and finite. NaN stays. */
INLINE Vector exponential(Vector x) {
    const Vector zero = {0};
    x = GREATER(zero - 40, x);
    x = LESSER(zero + (float)MOST_EXPONENT, x);
    /* Adding 1.5 * 2^23 rounds to a whole number, and leaves it in the low bits. */
    Vector rounded = x * 1.44269504f + (12582912.f + 127);
    Vector r = x - (rounded - (12582912.f + 127)) * 0.69314718f;
    Vector series = 1 + r * (1 + r * (0.49999231f + r * (0.16667114f + r * (0.04189010f + r * 0.00831253f))));
    return (Vector)(((Bits)rounded & 255) << 23) * series;
}

/* log(1 + x), by the series of 2 atanh around a mantissa of 1. A small x keeps all its digits. */
INLINE Vector log_of_one_plus(Vector x) {
    Bits doublings = ((Bits)(1 + x) - 0x3f3504f3) >> 23;
    Vector power = (Vector)((doublings + 127) << 23);
    Vector z = (x + (1 - power)) / (x + (1 + power)), zz = z * z;
    Vector series = z * (2 + zz * (2 / 3.f + zz * (2 / 5.f + zz * (2 / 7.f))));
    return __builtin_convertvector(doublings, Vector) * 0.69314718f + series;
}

INLINE Vector cost_and_slope(int odds, Vector weights, Vector *model) {
    Vector rates = exponential(*model), weighed = weights * rates;
    if (!odds) {
        return *model = weighed;
    }
    /* The cost must go on rising, since a cell that is 1 takes the whole model off it again. */
    const Vector zero = {0}, beyond = GREATER(zero, *model - (float)MOST_EXPONENT);
    *model = weighed / (1 + rates);
    return weights * (log_of_one_plus(rates) + beyond);
}

enum { HEIGHT = 4, WIDEST = LANES == 16 ? 4 : 3, TILE = 32 };

#define EACH(i, count) _Pragma("GCC unroll 4") for (int i = 0; i < (count); i++)

/* Adds to sums[h] the product of the numbers from factors[h] on, `stride` apart, with the panel's rows. */
INLINE void multiply(Vector sums[HEIGHT][WIDEST], const float *factors[HEIGHT], int64_t stride,
                     const Vector *panel, int64_t length, int wide) {
    for (int64_t k = 0; k < length; k++) {
        EACH(h, HEIGHT) EACH(v, wide) sums[h][v] += factors[h][k * stride] * panel[k * wide + v];
    }
}

INLINE void load_weights(Vector *weights, const float *from, int64_t count, int wide) {
    EACH(v, wide) weights[v] = (Vector){0};
    memcpy(weights, from, count * sizeof *from);
}

/* Takes `count` own rows from `first` on, which fit `wide` vectors, through all the other rows. */
INLINE void rates_of_panel(const Rates *call, int64_t first, int64_t count, int wide, int odds) {
    const int64_t width = call->width, others = call->other_count;
    const float shift = call->shift;
    Vector panel[256 * WIDEST], gradient[256 * WIDEST], slopes[TILE * WIDEST], weights[WIDEST];
    memset(panel, 0, width * wide * sizeof(Vector));
    memset(gradient, 0, width * wide * sizeof(Vector));
    for (int64_t i = 0; i < count; i++) {
        for (int64_t r = 0; r < width; r++) {
            ((float *)panel)[r * wide * LANES + i] = call->own_rows[(first + i) * width + r];
        }
    }
    load_weights(weights, call->own_weights + first, count, wide);
    for (int64_t tile = 0; tile < others; tile += TILE) {
        const int64_t length = others - tile < TILE ? others - tile : TILE;
        const float *rows = call->other_rows + tile * width, *factors[HEIGHT];
        Vector sums[HEIGHT][WIDEST], own_costs[WIDEST] = {{0}};
        for (int64_t at = 0; at < length; at += HEIGHT) {
            EACH(h, HEIGHT) factors[h] = rows + (at + h < length ? at + h : at) * width;
            EACH(h, HEIGHT) EACH(v, wide) sums[h][v] = (Vector){0} - shift;
            multiply(sums, factors, 1, panel, width, wide);
            EACH(h, HEIGHT) EACH(v, wide) slopes[(at + h) * wide + v] = sums[h][v];
        }
        for (int64_t at = 0; at < length; at++) {
            if (call->weights_stride) {
                load_weights(weights, call->own_weights + (tile + at) * call->weights_stride + first, count, wide);
            }
            const float weight = call->other_weights[tile + at];
            Vector other_cost = {0};
            EACH(v, wide) {
                Vector cost = cost_and_slope(odds, weight * weights[v], slopes + at * wide + v);
                own_costs[v] += cost;
                other_cost += cost;
            }
            if (call->other_costs) {
                call->other_costs[tile + at] += total(other_cost);
            }
        }
        if (call->own_costs) {
            float costs[WIDEST * LANES];
            EACH(v, wide) ((Vector *)costs)[v] = own_costs[v];
            for (int64_t i = 0; i < count; i++) {
                call->own_costs[first + i] += costs[i];
            }
        }
        for (int64_t r = 0; r < width; r += HEIGHT) {
            EACH(h, HEIGHT) factors[h] = rows + r + h;
            EACH(h, HEIGHT) EACH(v, wide) sums[h][v] = (Vector){0};
            multiply(sums, factors, width, slopes, length, wide);
            EACH(h, HEIGHT) EACH(v, wide) gradient[(r + h) * wide + v] += sums[h][v];
        }
    }
    for (int64_t i = 0; i < count; i++) {
        for (int64_t r = 0; r < width; r++) {
            call->gradient[(first + i) * width + r] = ((float *)gradient)[r * wide * LANES + i];
        }
    }
}

INLINE void rates_of_link(const Rates *call, int odds) {
    for (int64_t first = 0, count; first < call->own_count; first += count) {
        int64_t left = call->own_count - first;
        if (left > 2 * LANES) {
            rates_of_panel(call, first, count = left < WIDEST * LANES ? left : WIDEST * LANES, WIDEST, odds);
        } else {
            rates_of_panel(call, first, count = left < LANES ? left : LANES, 1, odds);
        }
    }
}

TARGET static void rates(const Rates *request) {
    const Rates call = *request;
    if (call.odds) {
        rates_of_link(&call, 1);
    } else {
        rates_of_link(&call, 0);
    }
}
