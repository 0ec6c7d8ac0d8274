/* The loops over cells that every loss but Poisson is built from. They know nothing of any loss:
 * Python turns the model's values into weights, so each loss is written once, in losses.py.
 * The including file defines LANES and TARGET. */
#include "cells.h"

#define INLINE static inline __attribute__((always_inline)) TARGET

enum { MOST_VECTORS = 256 / LANES };
enum { AHEAD = 16 }; /* Cells, by which rows are fetched before they are needed. */

typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef float Half __attribute__((vector_size(2 * LANES), aligned(4), may_alias));
typedef float Quad __attribute__((vector_size(16)));
typedef double Wide __attribute__((vector_size(4 * LANES)));

/* A `Request` in vectors. Every row is `vectors` of them long. */
typedef struct {
    int64_t task;
    int64_t slices;
    int64_t others;
    int64_t vectors;
    const int64_t *starts;
    const uint32_t *indices;
    void *numbers; /* One for each cell: the prediction to write, or the weight to read. */
    Vector *slice_rows;
    const Vector *rows[MOST_OTHERS];
    Vector *sums[MOST_OTHERS];
    int64_t prefetched; /* The cells before this one fetch a later cell's rows. */
} Call;

INLINE float total(Vector v) {
#if LANES == 16
    Half h = (Half){v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]} +
             (Half){v[8], v[9], v[10], v[11], v[12], v[13], v[14], v[15]};
#else
    Vector h = v;
#endif
    Quad quad = (Quad){h[0], h[1], h[2], h[3]} + (Quad){h[4], h[5], h[6], h[7]};
    quad += (Quad){quad[2], quad[3], quad[2], quad[3]};
    return quad[0] + quad[1];
}

/* One vector of the product of a cell's rows in the other modes. */
INLINE Vector product(const Call *call, const uint32_t *cell, int64_t v, int others, int64_t vectors) {
    Vector result = call->rows[0][cell[0] * vectors + v];
    for (int mode = 1; mode < others; mode++) {
        result *= call->rows[mode][cell[mode] * vectors + v];
    }
    return result;
}

INLINE void prefetch(const Call *call, const Vector *const *rows, int64_t at, int others, int64_t vectors) {
    if (at >= call->prefetched) return;
    for (int mode = 0; mode < others; mode++) {
        const char *row = (const char *)(rows[mode] + call->indices[(at + AHEAD) * others + mode] * vectors);
        for (int64_t byte = 0; byte < vectors * (int64_t)sizeof(Vector); byte += 64) {
            __builtin_prefetch(row + byte);
        }
    }
}

INLINE void predict(const Call *call, int64_t slice, int others, int64_t vectors) {
    const Vector *row = call->slice_rows + slice * vectors;
    float *restrict predictions = call->numbers;
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        const uint32_t *cell = call->indices + at * others;
        Vector sum = {0};
        prefetch(call, call->rows, at, others, vectors);
        for (int64_t v = 0; v < vectors; v++) {
            sum += row[v] * product(call, cell, v, others, vectors);
        }
        predictions[at] = total(sum);
    }
}

INLINE Wide widen(const Vector *row, int64_t half) {
    Half h = ((const Half *)row)[half];
#if LANES == 16
    return (Wide){h[0], h[1], h[2], h[3], h[4], h[5], h[6], h[7]};
#else
    return (Wide){h[0], h[1], h[2], h[3]};
#endif
}

INLINE void predict_exactly(const Call *call, int64_t slice, int others, int64_t vectors) {
    const Vector *row = call->slice_rows + slice * vectors;
    double *restrict predictions = call->numbers;
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        const uint32_t *cell = call->indices + at * others;
        Wide sum = {0};
        prefetch(call, call->rows, at, others, vectors);
        for (int64_t half = 0; half < 2 * vectors; half++) {
            Wide term = widen(row, half);
            for (int mode = 0; mode < others; mode++) {
                term *= widen(call->rows[mode] + cell[mode] * vectors, half);
            }
            sum += term;
        }
        double whole = 0;
        for (int lane = 0; lane < LANES / 2; lane += 4) {
            whole += (sum[lane] + sum[lane + 1]) + (sum[lane + 2] + sum[lane + 3]);
        }
        predictions[at] = whole;
    }
}

INLINE void sum_of_slice(const Call *call, int64_t slice, Vector *sum, int others, int64_t vectors) {
    const float *weights = call->numbers;
    for (int64_t v = 0; v < vectors; v++) {
        sum[v] = (Vector){0};
    }
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        prefetch(call, call->rows, at, others, vectors);
        for (int64_t v = 0; v < vectors; v++) {
            sum[v] += weights[at] * product(call, call->indices + at * others, v, others, vectors);
        }
    }
}

INLINE void sum_into_slice(const Call *call, int64_t slice, int others, int64_t vectors) {
    Vector sum[MOST_VECTORS];
    sum_of_slice(call, slice, sum, others, vectors);
    for (int64_t v = 0; v < vectors; v++) {
        call->slice_rows[slice * vectors + v] = sum[v];
    }
}

/* With one other mode: hands the slice's sum back to the rows that it came from. */
INLINE void through_slice(const Call *call, int64_t slice, int64_t vectors) {
    const float *weights = call->numbers;
    Vector sum[MOST_VECTORS];
    sum_of_slice(call, slice, sum, 1, vectors);
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        prefetch(call, (const Vector *const *)call->sums, at, 1, vectors);
        for (int64_t v = 0; v < vectors; v++) {
            call->sums[0][call->indices[at] * vectors + v] += weights[at] * sum[v];
        }
    }
}

/* `predict` and `sum_into_slice` in one, in place: the slice's Hessian times its row. */
INLINE void times_hessian(const Call *call, int64_t slice, int others, int64_t vectors) {
    Vector *row = call->slice_rows + slice * vectors, sum[MOST_VECTORS], products[MOST_VECTORS];
    const float *weights = call->numbers;
    for (int64_t v = 0; v < vectors; v++) {
        sum[v] = (Vector){0};
    }
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        Vector dot = {0};
        prefetch(call, call->rows, at, others, vectors);
        for (int64_t v = 0; v < vectors; v++) {
            products[v] = product(call, call->indices + at * others, v, others, vectors);
            dot += row[v] * products[v];
        }
        float weight = weights[at] * total(dot);
        for (int64_t v = 0; v < vectors; v++) {
            sum[v] += weight * products[v];
        }
    }
    for (int64_t v = 0; v < vectors; v++) {
        row[v] = sum[v];
    }
}

INLINE void sum_into_others(const Call *call, int64_t slice, int others, int64_t vectors) {
    const Vector *row = call->slice_rows + slice * vectors;
    const float *weights = call->numbers;
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        int64_t offsets[MOST_OTHERS];
        for (int mode = 0; mode < others; mode++) {
            offsets[mode] = call->indices[at * others + mode] * vectors;
        }
        float weight = weights[at];
        prefetch(call, call->rows, at, others, vectors);
        prefetch(call, (const Vector *const *)call->sums, at, others, vectors);
        for (int64_t v = 0; v < vectors; v++) {
            /* Each mode gets the product of the modes before it and the modes after it. */
            Vector own[MOST_OTHERS], before[MOST_OTHERS];
            before[0] = weight * row[v];
            for (int mode = 0; mode < others; mode++) {
                own[mode] = call->rows[mode][offsets[mode] + v];
                if (mode > 0) {
                    before[mode] = before[mode - 1] * own[mode - 1];
                }
            }
            Vector after = (Vector){0} + 1;
            for (int mode = others - 1; mode >= 0; mode--) {
                call->sums[mode][offsets[mode] + v] += before[mode] * after;
                after *= own[mode];
            }
        }
    }
}

INLINE void run_shaped(const Call *call, int others, int64_t vectors) {
    for (int64_t slice = 0; slice < call->slices; slice++) {
        switch ((Task)call->task) {
        case PREDICT:
            predict(call, slice, others, vectors);
            break;
        case PREDICT_EXACTLY:
            predict_exactly(call, slice, others, vectors);
            break;
        case SUM_INTO_SLICES:
            sum_into_slice(call, slice, others, vectors);
            break;
        case TIMES_HESSIAN:
            times_hessian(call, slice, others, vectors);
            break;
        case THROUGH_SLICES:
            through_slice(call, slice, vectors);
            break;
        case SUM_INTO_OTHERS:
            sum_into_others(call, slice, others, vectors);
            break;
        }
    }
}

/* Constant arguments let the compiler unroll the usual shapes and hold their rows in registers. */
INLINE void run_with_others(const Call *call, int others) {
    switch (call->vectors) {
    case 1:
        run_shaped(call, others, 1);
        break;
    case 2:
        run_shaped(call, others, 2);
        break;
    case 4:
        run_shaped(call, others, 4);
        break;
    case 8:
        run_shaped(call, others, 8);
        break;
    default:
        run_shaped(call, others, call->vectors);
    }
}

/* The call is a local copy, which tells the compiler that no store can change its pointers. */
TARGET static void run(const Request *request) {
    Call call = {request->task,   request->slices,  request->others,  request->width / LANES,
                 request->starts, request->indices, request->numbers, request->slice_rows};
    for (int mode = 0; mode < MOST_OTHERS; mode++) {
        call.rows[mode] = request->rows[mode];
        call.sums[mode] = request->sums[mode];
    }
    call.prefetched = request->prefetches ? call.starts[call.slices] - AHEAD : 0;
    switch (call.others) {
    case 1:
        run_with_others(&call, 1);
        break;
    case 2:
        run_with_others(&call, 2);
        break;
    case 3:
        run_with_others(&call, 3);
        break;
    default:
        run_shaped(&call, (int)call.others, call.vectors);
    }
}

#include "rates.h"

const Kernel KERNEL = {run, rates};
