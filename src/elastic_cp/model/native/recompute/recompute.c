/* The two loops behind recompute.py. They check the fit's kernels, so they share no code with them, and use
 * only float64 arithmetic. */
#include <math.h>
#include <stdint.h>

enum { MOST_MODES = 8, LANES = 4, LOOKAHEAD = 8, CACHE_LINE_BYTES = 64 };

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define FOR_EACH_PROCESSOR __attribute__((target_clones("arch=x86-64-v3", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif
#define INLINE static inline __attribute__((always_inline))

typedef double Lanes __attribute__((vector_size(LANES * sizeof(double))));

INLINE double number_at(const void *row, int item_bytes, int64_t r) {
    return item_bytes == sizeof(float) ? ((const float *)row)[r] : ((const double *)row)[r];
}

INLINE Lanes lanes_at(const void *row, int item_bytes, int64_t r) {
    return (Lanes){number_at(row, item_bytes, r), number_at(row, item_bytes, r + 1),
                   number_at(row, item_bytes, r + 2), number_at(row, item_bytes, r + 3)};
}

INLINE double model_at(const void *const *rows, int modes, int item_bytes, const double *weights,
                       int64_t rank) {
    Lanes sums = {0};
    int64_t r = 0;
    for (; r + LANES <= rank; r += LANES) {
        Lanes terms = lanes_at(weights, sizeof(double), r);
        for (int mode = 0; mode < modes; mode++) terms *= lanes_at(rows[mode], item_bytes, r);
        sums += terms;
    }
    double sum = (sums[0] + sums[1]) + (sums[2] + sums[3]);
    for (; r < rank; r++) {
        double term = weights[r];
        for (int mode = 0; mode < modes; mode++) term *= number_at(rows[mode], item_bytes, r);
        sum += term;
    }
    return sum;
}

typedef struct {
    const char *rows;
    const int64_t *indices; /* each cell's row */
} Factor;

INLINE void evaluate_shaped(const Factor *factors, int modes, int item_bytes, const double *weights,
                            int64_t rank, int64_t cells, double *restrict model) {
    int64_t row_bytes = rank * item_bytes;
    for (int64_t cell = 0; cell < cells; cell++) {
        const void *rows[MOST_MODES];
        int64_t later = cell + LOOKAHEAD < cells ? cell + LOOKAHEAD : cell;
        for (int mode = 0; mode < modes; mode++) {
            rows[mode] = factors[mode].rows + factors[mode].indices[cell] * row_bytes;
            const char *later_row = factors[mode].rows + factors[mode].indices[later] * row_bytes;
            for (int64_t at = 0; at < row_bytes; at += CACHE_LINE_BYTES) __builtin_prefetch(later_row + at);
        }
        model[cell] = model_at(rows, modes, item_bytes, weights, rank);
    }
}

/* The factors are all float32 or all float64. Constants let the compiler unroll the usual shapes. */
FOR_EACH_PROCESSOR void evaluate(const Factor *factors, int64_t modes, int64_t item_bytes,
                                 const double *weights, int64_t rank, int64_t cells, double *model) {
    if (item_bytes == sizeof(double))
        evaluate_shaped(factors, modes, sizeof(double), weights, rank, cells, model);
    else if (modes == 3)
        evaluate_shaped(factors, 3, sizeof(float), weights, rank, cells, model);
    else if (modes == 4)
        evaluate_shaped(factors, 4, sizeof(float), weights, rank, cells, model);
    else
        evaluate_shaped(factors, modes, sizeof(float), weights, rank, cells, model);
}

/* `margin` starts at the row `first_row`. NumPy's `bincount` would hold the interpreter lock. */
void add_magnitudes(double *restrict margin, int64_t first_row, const int64_t *rows, const double *values,
                    int64_t count) {
    for (int64_t i = 0; i < count; i++) margin[rows[i] - first_row] += fabs(values[i]);
}
