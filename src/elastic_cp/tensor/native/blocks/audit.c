/* Checksums of totals by label, as audit/checksums.py defines them: of stored rows, and of a block's entries. */
#include <math.h>

#include "packed.h"
#include "wide.h"

#define WEIGHT_UNIT 0x1p-16

typedef struct {
    Packed column;
    const uint32_t *table; /* for each number its label's weight, or in a sifting column LEFT_OUT */
    int64_t count;         /* of those */
} AuditedColumn;

INLINE void look_up_strip(const AuditedColumn *own, int64_t start, int64_t rows, int count, uint32_t *restrict found) {
    uint32_t numbers[STRIP + WIDE_LANES];
    unpack_strip(own->column, start, rows, numbers);
    look_up_below(own->table + own->column.least, own->count - own->column.least, numbers, count, found);
}

/* The first so many columns are `sifting`. Without `values`, each row counts 1. `found` gains the rows that are kept,
 * their magnitude, their total, and a checksum for each further column. */
VECTORISED Status audit_rows(const AuditedColumn *columns, int64_t sifting, int64_t column_count, int64_t rows,
                             const uint8_t *is_kept, const double *values, double *found) {
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start), kept = 0;
        uint32_t masks[STRIP], entries[STRIP + WIDE_LANES];
        memset(masks, 0xff, sizeof masks);
        if (is_kept)
            for (int i = 0; i < count; i++) masks[i] = -(uint32_t)is_kept[start + i];
        for (int64_t at = 0; at < sifting; at++) {
            look_up_strip(columns + at, start, rows, count, entries);
            for (int i = 0; i < count; i++) masks[i] = entries[i] == LEFT_OUT ? 0 : masks[i];
        }
        for (int i = 0; i < count; i++) kept += masks[i] & 1;
        found[0] += kept;
        if (!values) found[1] += kept, found[2] += kept;
        for (int i = 0; values && i < count; i++)
            if (masks[i]) found[1] += fabs(values[start + i]), found[2] += values[start + i];
        for (int64_t at = sifting; kept && at < column_count; at++) {
            uint32_t whole = 0;
            double sum = 0;
            look_up_strip(columns + at, start, rows, count, entries);
            if (!values)
                for (int i = 0; i < count; i++) whole += entries[i] & masks[i];
            for (int i = 0; values && i < count; i++) sum += masks[i] ? entries[i] * WEIGHT_UNIT * values[start + i] : 0;
            found[3 + at - sifting] += sum + whole * WEIGHT_UNIT;
        }
    }
    return OK;
}

/* Adds to the checksum of a strip's values, and to that of their magnitudes. */
INLINE void add_strip(const uint32_t *weights, const uint8_t *values, int64_t value_bytes, int count, double *found) {
    uint64_t whole = 0;
    double sum = 0, magnitude = 0;
    if (value_bytes == 1)
        for (int i = 0; i < count; i++) whole += weights[i] * values[i];
    if (value_bytes == 2)
        for (int i = 0; i < count; i++) whole += weights[i] * ((const uint16_t *)values)[i];
    for (int i = 0; value_bytes > 2 && i < count; i++) {
        double value = value_bytes == 4 ? ((const float *)values)[i] : ((const double *)values)[i];
        sum += weights[i] * WEIGHT_UNIT * value, magnitude += weights[i] * WEIGHT_UNIT * fabs(value);
    }
    found[0] += sum + whole * WEIGHT_UNIT, found[1] += magnitude + whole * WEIGHT_UNIT;
}

/* The same for the usual entries, straight from a column of their indices. */
INLINE void add_counts(const uint16_t *rows, int64_t width, const uint32_t *weights, const uint8_t *values, int count,
                       double *found) {
    uint64_t whole = 0;
    UNROLLED for (int i = 0; i < count; i++, rows += width) whole += weights[*rows] * values[i];
    found[0] += whole * WEIGHT_UNIT, found[1] += whole * WEIGHT_UNIT;
}

/* The `count` entries begin at the block's `first`, which is in this `slice`. `weights` has a table for each column of
 * the indices, and last one for the slices, or NULL. `found` has two sums for each. */
VECTORISED Status audit_entries(const void *indices, int64_t count, int64_t width, int64_t index_bytes, const uint8_t *values,
                                int64_t value_bytes, int64_t first, const int64_t *starts, int64_t slice,
                                const uint32_t *const *weights, double *found) {
    for (int64_t start = 0; start < count; start += STRIP) {
        int size = smaller(STRIP, count - start);
        uint32_t rows[STRIP], own[STRIP];
        for (int64_t column = 0; column <= width && weights[column]; column++) {
            const int64_t at = start * width + column;
            if (column < width && index_bytes == 2 && value_bytes == 1) {
                add_counts((const uint16_t *)indices + at, width, weights[column], values + start, size, found + 2 * column);
                continue;
            }
            if (column == width)
                for (int i = 0; i < size; rows[i++] = slice)
                    while (starts[slice + 1] <= first + start + i) slice++;
            else if (index_bytes == 2)
                UNROLLED for (int i = 0; i < size; i++) rows[i] = ((const uint16_t *)indices)[at + i * width];
            else
                UNROLLED for (int i = 0; i < size; i++) rows[i] = ((const uint32_t *)indices)[at + i * width];
            look_up(weights[column], rows, size, own);
            add_strip(own, values + start * value_bytes, value_bytes, size, found + 2 * column);
        }
    }
    return OK;
}
