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

/* A table's cells have 1, 2, 4 or 8 bytes. */
INLINE uint64_t count_at(const void *cells, int64_t width, int64_t at) {
    if (width == 1) return ((const uint8_t *)cells)[at];
    if (width == 2) return ((const uint16_t *)cells)[at];
    return width == 4 ? ((const uint32_t *)cells)[at] : ((const uint64_t *)cells)[at];
}

INLINE void add_at(void *cells, int64_t width, int64_t at, uint64_t count) {
    if (width == 1)
        ((uint8_t *)cells)[at] += count;
    else if (width == 2)
        ((uint16_t *)cells)[at] += count;
    else if (width == 4)
        ((uint32_t *)cells)[at] += count;
    else
        ((uint64_t *)cells)[at] += count;
}

/* A step moves on by `gap` cells and adds `count` there. Longer gaps and larger counts take several. */
typedef struct {
    uint8_t gap, count;
} Step;

INLINE int64_t steps_of(const void *cells, int64_t width, int64_t size, Step *restrict steps, int64_t room) {
    int64_t made = 0, last = 0;
    for (int64_t start = 0; start < size; start += 64) {
        uint8_t is_used[64] = {0};
        uint64_t used = 0;
        if (start + 64 <= size)
            for (int i = 0; i < 64; i++) is_used[i] = count_at(cells, width, start + i) != 0;
        else
            for (int i = 0; i < size - start; i++) is_used[i] = count_at(cells, width, start + i) != 0;
        UNROLLED for (int i = 0; i < 64; i += 8) used |= load(is_used + i, 8) * 0x0102040810204080 >> 56 << i;
        for (; used; used &= used - 1) {
            int64_t at = start + __builtin_ctzll(used);
            uint64_t gap = at - last, count = count_at(cells, width, last = at);
            for (; gap > UINT8_MAX && made < room; gap -= UINT8_MAX) steps[made++] = (Step){UINT8_MAX, 0};
            for (; count > UINT8_MAX && made < room; count -= UINT8_MAX, gap = 0) steps[made++] = (Step){gap, UINT8_MAX};
            if (made == room) return -1;
            steps[made++] = (Step){gap, count};
        }
    }
    return made;
}

/* `made` gets the number of steps, or -1 if there is no room for them. */
VECTORISED Status counts_to_steps(const void *cells, int64_t width, int64_t size, Step *steps, int64_t room, int64_t *made) {
    *made = width == 1   ? steps_of(cells, 1, size, steps, room)
            : width == 2 ? steps_of(cells, 2, size, steps, room)
                         : steps_of(cells, width, size, steps, room);
    return OK;
}

/* These two add a table to `sums`, where its cell (row, column) lies at `rows[row] + columns[column]`. */
Status counts_add_steps(const Step *steps, int64_t count, const int64_t *rows, int64_t row_count, const int64_t *columns,
                        int64_t column_count, void *sums, int64_t width) {
    if (count && !(row_count && column_count)) return MALFORMED;
    for (int64_t at = 0, row = 0, column = 0; at < count; at++) {
        if ((column += steps[at].gap) >= column_count) {
            row += column / column_count, column %= column_count;
            if (row >= row_count) return MALFORMED;
        }
        add_at(sums, width, rows[row] + columns[column], steps[at].count);
    }
    return OK;
}

Status counts_add_cells(const void *cells, int64_t own_width, const int64_t *rows, int64_t row_count, const int64_t *columns,
                        int64_t column_count, void *sums, int64_t width) {
    for (int64_t row = 0, at = 0; row < row_count; row++)
        for (int64_t column = 0; column < column_count; column++)
            add_at(sums, width, rows[row] + columns[column], count_at(cells, own_width, at++));
    return OK;
}
