/* Arithmetic on whole factors. NumPy is several times slower at it when rows are short, and has one thread. */
#include <stddef.h>

#include "poisson.h"

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define WIDE __attribute__((target_clones("avx2", "default")))
#else
#define WIDE
#endif

struct term {
    const float *rows, *scales;
    int64_t stride;
};

struct mixture {
    struct term first, second;
    float *out, least;
    int64_t stride;
};

static void over_rows(work *work, const void *details, int64_t count, int64_t rank, int64_t threads, double *sums) {
    struct state only_threads = {.threads = threads, .width = rank};
    share_out(&only_threads, &(struct sweep){work, details, 0, count, RUN_ROWS, count * rank, NULL}, sums);
}

WIDE static void add_up(struct state *s, const void *details, int64_t first, int64_t end, double *restrict sums) {
    const struct term *x = details;
    const int64_t stride = x->stride, rank = s->width;
    const float *row = x->rows + first * stride;
    for (; first + 4 <= end; first += 4, row += 4 * stride)
        for (int64_t r = 0; r < rank; r++)
            sums[r] = sums[r] + row[r] + row[stride + r] + row[2 * stride + r] + row[3 * stride + r];
    for (; first < end; first++, row += stride)
        for (int64_t r = 0; r < rank; r++) sums[r] += row[r];
}

void poisson_column_sums(const float *rows, int64_t stride, int64_t count, int64_t rank, int64_t threads,
                         double *sums) {
    over_rows(add_up, &(struct term){rows, NULL, stride}, count, rank, threads, sums);
}

WIDE static void mix(struct state *s, const void *details, int64_t first, int64_t end, double *none) {
    (void)none;
    const struct mixture m = *(const struct mixture *)details;
    const int64_t rank = s->width;
    for (int64_t row = first; row < end; row++) {
        const float *x = m.first.rows + row * m.first.stride, *y = m.second.rows + row * m.second.stride;
        float *restrict out = m.out + row * m.stride;
        for (int64_t r = 0; r < rank; r++) {
            const float sum = x[r] * m.first.scales[r] + y[r] * m.second.scales[r];
            out[r] = sum < m.least ? m.least : sum;
        }
    }
}

/* out = max(least, x * x_scales + y * y_scales), with a scale for each column. A NaN stays. */
void poisson_mix(float *out, int64_t stride, const float *x, int64_t x_stride, const float *x_scales, const float *y,
                 int64_t y_stride, const float *y_scales, float least, int64_t count, int64_t rank, int64_t threads) {
    double sums[MOST_WIDTH];
    const struct mixture mixture = {{x, x_scales, x_stride}, {y, y_scales, y_stride}, out, least, stride};
    over_rows(mix, &mixture, count, rank, threads, sums);
}

/* Adds how often each byte occurs. Small counts are found by comparing whole vectors. */
WIDE void poisson_count_bytes(const uint8_t *bytes, int64_t count, int64_t *counts) {
    enum { STRETCH = 224, SMALL = 24 };
    for (; count >= STRETCH; count -= STRETCH, bytes += STRETCH) {
        uint8_t most = 0;
        for (int i = 0; i < STRETCH; i++) most = bytes[i] > most ? bytes[i] : most;
        for (int i = 0; most > SMALL && i < STRETCH; i++) counts[bytes[i]]++;
        for (uint8_t value = 0; most <= SMALL && value <= most; value++) {
            uint8_t found = 0;
            for (int i = 0; i < STRETCH; i++) found += bytes[i] == value;
            counts[value] += found;
        }
    }
    for (int64_t i = 0; i < count; i++) counts[bytes[i]]++;
}
