/* A packed column holds each number less the least, in as few bits as the greatest needs, the first in the lowest
 * bits. That is at most 56, or else 64. PADDING bytes follow it. */
#pragma once

#include "bits.h"

#define LEFT_OUT UINT32_MAX

/* Mirrored in stored/columns.py. */
typedef struct {
    const uint8_t *data;
    int64_t first, bits;
    uint64_t least;
} Packed;

INLINE uint64_t number_at(Packed column, int64_t row) {
    uint64_t bit = (column.first + row) * column.bits;
    return (load(column.data + bit / 8, 8) >> bit % 8 & low_bits(column.bits)) + column.least;
}

/* A strip of a narrow column of `rows`, without its least. */
INLINE void unpack_strip(Packed column, int64_t start, int64_t rows, uint32_t *restrict numbers) {
    uint64_t bit = (column.first + start) * column.bits;
    int64_t count = smaller(STRIP, rows - start), bytes = (rows - start) * column.bits / 8;
    int64_t i = unpack_by_eights(column.data + bit / 8, bytes, bit % 8, column.bits, count, numbers);
    for (; i < count; i++) numbers[i] = column.bits ? number_at(column, start + i) - column.least : 0;
}
