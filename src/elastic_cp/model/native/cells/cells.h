#pragma once
#include <stdint.h>

enum { MOST_OTHERS = 7 };

typedef enum { PREDICT, PREDICT_EXACTLY, SUM_INTO_SLICES, SUM_INTO_OTHERS, TIMES_HESSIAN, THROUGH_SLICES } Task;

/* Mirrored by `_Request` in solvers/cells.py. */
typedef struct {
    int64_t task, slices, others, width, prefetches, threads;
    int64_t sizes[MOST_OTHERS]; /* Each of the `sums` has so many rows for every thread. The first get the total. */
    const int64_t *starts;
    const uint32_t *indices;
    void *numbers, *slice_rows, *rows[MOST_OTHERS], *sums[MOST_OTHERS];
} Request;

/* Mirrored by `_Rates` in solvers/pool.py. The model is the product of the own rows with the other rows. Either
 * side may be the slices, and the other is then the cells. `width` is a multiple of 8, up to 256. */
typedef struct {
    int64_t own_count, other_count, width, odds;
    int64_t weights_stride; /* From one other row's `own_weights` to the next one's. */
    double shift;
    const float *own_rows, *other_rows, *own_weights, *other_weights;
    float *gradient;                 /* Written, for the own rows. */
    double *own_costs, *other_costs; /* Added to, unless null. */
} Rates;

/* The loops for one kind of processor. */
typedef struct {
    void (*run)(const Request *);
    void (*rates)(const Rates *);
} Kernel;

extern const Kernel kernel_portable, kernel_avx2, kernel_avx512;
