/* Counts stored rows by cell, straight from their packed columns. Mirrored in stored/cell_counter.py. */
#include "packed.h"
#include "wide.h"

enum { CELLS_AHEAD = 24 };

typedef struct {
    Packed column;
    const uint32_t *offsets; /* for each number what it adds to the cell's place, or LEFT_OUT */
} CountedColumn;

/* A cell keeps only its count's low byte, so that a week's cells stay in the cache. Each carry is listed by its cell,
 * in a list with room for all rows. `found` gets the rows that were counted, and the carries. */
VECTORISED Status counts_add(const CountedColumn *columns, int64_t column_count, int64_t rows, const uint8_t *is_kept,
                             uint8_t *restrict low_bytes, uint32_t *restrict carries, int64_t *found) {
    int64_t counted = 0, carried = 0;
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start), lacking = 0;
        uint32_t numbers[STRIP], offsets[STRIP], cells[STRIP + CELLS_AHEAD] = {0}, is_out[STRIP] = {0};
        for (const CountedColumn *own = columns; own < columns + column_count; own++) {
            unpack_strip(own->column, start, rows, numbers);
            look_up(own->offsets + own->column.least, numbers, count, offsets);
            for (int i = 0; i < count; i++) cells[i] += offsets[i], is_out[i] |= offsets[i] == LEFT_OUT;
        }
        if (is_kept)
            for (int i = 0; i < count; i++) is_out[i] |= !is_kept[start + i];
        for (int i = 0; i < count; i++) lacking += is_out[i];
        if (lacking)
            for (int i = 0, at = 0; i < count; at += !is_out[i++]) cells[at] = cells[i];
        counted += count -= lacking;
        for (int i = 0; i < CELLS_AHEAD; i++) cells[count + i] = 0;
        for (int i = 0; i < CELLS_AHEAD; i++) __builtin_prefetch(low_bytes + cells[i], 1);
        UNROLLED for (int i = 0; i < count; i++) {
            __builtin_prefetch(low_bytes + cells[i + CELLS_AHEAD], 1);
            if (__builtin_expect(!++low_bytes[cells[i]], 0)) carries[carried++] = cells[i];
        }
    }
    found[0] = counted, found[1] = carried;
    return OK;
}
