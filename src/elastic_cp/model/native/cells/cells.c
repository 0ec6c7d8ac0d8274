/* The three loops over cells that every loss but Poisson is built from. They know nothing of any loss:
 * Python turns the model's values into weights, so each loss is written once, in losses.py. */
#include <stdint.h>

#if defined(__x86_64__)
#include <xmmintrin.h>
#endif

#define INLINE static inline __attribute__((always_inline))

enum { LANES = 8, MOST_OTHERS = 7, MOST_VECTORS = 256 / LANES };

typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4)));
typedef float Half __attribute__((vector_size(2 * LANES), aligned(4)));
typedef double Wide __attribute__((vector_size(4 * LANES)));

typedef enum { PREDICT, PREDICT_EXACTLY, SUM_INTO_SLICES, SUM_INTO_OTHERS } Task;

/* Mirrored by `_Call` in general/cells.py. Every row is `vectors` vectors long. */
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
} Call;

INLINE float total(Vector lanes) {
    Half half = (Half){lanes[0], lanes[1], lanes[2], lanes[3]} + (Half){lanes[4], lanes[5], lanes[6], lanes[7]};
    half += (Half){half[2], half[3], half[2], half[3]};
    return half[0] + half[1];
}

/* One vector of the product of a cell's rows in the other modes. */
INLINE Vector product(const Call *call, const uint32_t *cell, int64_t v, int others, int64_t vectors) {
    Vector result = call->rows[0][cell[0] * vectors + v];
    for (int mode = 1; mode < others; mode++) {
        result *= call->rows[mode][cell[mode] * vectors + v];
    }
    return result;
}

INLINE void predict(const Call *call, int64_t slice, int others, int64_t vectors) {
    const Vector *row = call->slice_rows + slice * vectors;
    float *restrict predictions = call->numbers;
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        const uint32_t *cell = call->indices + at * others;
        Vector sum = {0};
        for (int64_t v = 0; v < vectors; v++) {
            sum += row[v] * product(call, cell, v, others, vectors);
        }
        predictions[at] = total(sum);
    }
}

INLINE Wide widen(const Vector *row, int64_t half) {
    Half part = ((const Half *)row)[half];
    return (Wide){part[0], part[1], part[2], part[3]};
}

INLINE void predict_exactly(const Call *call, int64_t slice, int others, int64_t vectors) {
    const Vector *row = call->slice_rows + slice * vectors;
    double *restrict predictions = call->numbers;
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        const uint32_t *cell = call->indices + at * others;
        Wide sum = {0};
        for (int64_t half = 0; half < 2 * vectors; half++) {
            Wide term = widen(row, half);
            for (int mode = 0; mode < others; mode++) {
                term *= widen(call->rows[mode] + cell[mode] * vectors, half);
            }
            sum += term;
        }
        predictions[at] = (sum[0] + sum[1]) + (sum[2] + sum[3]);
    }
}

INLINE void sum_into_slice(const Call *call, int64_t slice, int others, int64_t vectors) {
    const float *weights = call->numbers;
    Vector sum[MOST_VECTORS];
    for (int64_t v = 0; v < vectors; v++) {
        sum[v] = (Vector){0};
    }
    for (int64_t at = call->starts[slice], end = call->starts[slice + 1]; at < end; at++) {
        for (int64_t v = 0; v < vectors; v++) {
            sum[v] += weights[at] * product(call, call->indices + at * others, v, others, vectors);
        }
    }
    for (int64_t v = 0; v < vectors; v++) {
        call->slice_rows[slice * vectors + v] = sum[v];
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
    default:
        run_shaped(call, others, call->vectors);
    }
}

/* The call is taken by value, which tells the compiler that no store can change its pointers. */
INLINE void run(const Call call) {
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

#if defined(__x86_64__)
__attribute__((target("avx2,fma"))) static void run_avx2(const Call *call) { run(*call); }

void run_cells(const Call *call) {
    /* Products of small factors fall into denormal numbers, which are slow, unless they are flushed. */
    unsigned control = _mm_getcsr();
    _mm_setcsr(control | _MM_FLUSH_ZERO_ON);
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
        run_avx2(call);
    } else {
        run(*call);
    }
    _mm_setcsr(control);
}
#else
void run_cells(const Call *call) { run(*call); }
#endif
