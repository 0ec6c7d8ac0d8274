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
