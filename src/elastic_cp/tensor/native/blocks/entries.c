/* Passes over a block's finished indices. */
#include "common.h"

INLINE uint32_t index_at(const void *indices, int64_t at, int bytes) {
    return bytes == 2 ? ((const uint16_t *)indices)[at] : ((const uint32_t *)indices)[at];
}

INLINE void renumber(void *indices, int64_t count, int64_t width, const uint32_t *rows, int bytes) {
    UNROLLED for (int64_t at = 0; at < count * width; at += width) {
        uint32_t row = rows[index_at(indices, at, bytes)];
        memcpy((uint8_t *)indices + at * bytes, &row, bytes);
    }
}

/* Gives the indices of one column their new `rows`, in place. */
Status entries_renumber(uint8_t *indices, int64_t count, int64_t width, int64_t bytes, int64_t column, const uint32_t *rows) {
    if (bytes == 2)
        renumber(indices + 2 * column, count, width, rows, 2);
    else
        renumber(indices + 4 * column, count, width, rows, 4);
    return OK;
}

/* For each row of a column, counts the slices that have an entry in it, up to `most`. The `count` entries begin at the
 * block's `first`, and `latest` has the last slice that was counted for each row. */
Status entries_count_users(const uint8_t *indices, int64_t count, int64_t width, int64_t bytes, int64_t column,
                           int64_t first, const int64_t *starts, int64_t slice, int64_t most, uint8_t *users, int64_t *latest) {
    for (int64_t i = 0; i < count; i++) {
        uint32_t row = index_at(indices, i * width + column, bytes);
        if (__builtin_expect(users[row] >= most, 1)) continue;
        while (starts[slice + 1] <= first + i) slice++;
        users[row] += latest[row] != slice, latest[row] = slice;
    }
    return OK;
}

INLINE double value_at(const void *values, int64_t at, int bytes) {
    if (bytes < 4) return bytes == 1 ? ((const uint8_t *)values)[at] : ((const uint16_t *)values)[at];
    return __builtin_fabs(bytes == 4 ? ((const float *)values)[at] : ((const double *)values)[at]);
}

/* For each row of a column, keeps the `most` largest sums that one of the `slices` has in it, rising. `sums` is zeroed. */
Status entries_top_users(const uint8_t *indices, int64_t width, int64_t bytes, int64_t column, const uint8_t *values,
                         int64_t value_bytes, const int64_t *starts, const int64_t *slices, int64_t count, int64_t most,
                         double *sums, double *tops) {
    for (const int64_t *slice = slices; slice < slices + count; slice++) {
        for (int64_t i = starts[*slice]; i < starts[*slice + 1]; i++)
            sums[index_at(indices, i * width + column, bytes)] += value_at(values, i, value_bytes);
        for (int64_t i = starts[*slice]; i < starts[*slice + 1]; i++) {
            uint32_t row = index_at(indices, i * width + column, bytes);
            double sum = sums[row], *top = tops + row * most;
            for (int64_t at = 0; at < most && top[at] < sum; at++) top[at] = at + 1 < most && top[at + 1] < sum ? top[at + 1] : sum;
            sums[row] = 0;
        }
    }
    return OK;
}
