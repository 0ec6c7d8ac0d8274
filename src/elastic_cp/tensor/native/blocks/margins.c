/* The loops behind margins.py. NumPy's `add.at` holds the interpreter lock, so readers would take turns. */
#include "common.h"

/* Takes one more mode, of `size` labels, into each row's cell. */
Status margin_extend(int64_t *cells, int64_t size, const int64_t *places, const uint32_t *codes,
                     int64_t rows) {
    for (int64_t i = 0; i < rows; i++) cells[i] = cells[i] * size + places[codes[i]];
    return OK;
}

Status margin_add(double *sums, const int64_t *cells, const double *values, int64_t rows) {
    for (int64_t i = 0; i < rows; i++) sums[cells[i]] += values[i];
    return OK;
}
