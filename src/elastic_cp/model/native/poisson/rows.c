/* Arithmetic on whole factors. NumPy is several times slower at it when rows are short, and has one thread. */
#include <stddef.h>

#include "poisson.h"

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

static void add_up(struct state *s, const void *details, int64_t first, int64_t end, double *restrict sums) {
    const struct term *x = details;
    for (int64_t row = first; row < end; row++)
        for (int64_t r = 0; r < s->width; r++) sums[r] += x->rows[row * x->stride + r];
}

void poisson_column_sums(const float *rows, int64_t stride, int64_t count, int64_t rank, int64_t threads,
                         double *sums) {
    over_rows(add_up, &(struct term){rows, NULL, stride}, count, rank, threads, sums);
}

static void mix(struct state *s, const void *details, int64_t first, int64_t end, double *none) {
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
