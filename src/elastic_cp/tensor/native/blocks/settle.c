/* Equal rows meet in their slice, where a small hash table finds them. */
#include "open.h"

/* A mark is a row's place plus one. */
enum { PLACE_BITS = INT32_MAX };
#define HAS_AN_EQUAL ((uint32_t)1 << 31)

/* Returns the mask of the table. */
INLINE uint64_t clear_marks(uint32_t *marks, int64_t count) {
    uint64_t size = (uint64_t)4 << bits_for(count);
    memset(marks, 0, size * sizeof *marks);
    return size - 1;
}

/* The mark of a row that equals this one, or else an empty one. */
INLINE uint32_t *mark_of(const Layout *layout, const uint64_t *rows, const uint64_t *row, uint32_t *marks,
                         uint64_t mask, int words) {
    uint64_t at = 0;
    for (int w = 0; w < words; w++) at = fold(at ^ (row[w] & layout->compared_masks[w]));
    for (;; at++) {
        uint32_t *mark = &marks[at & mask];
        if (!*mark) return mark;
        const uint64_t *other = rows + (int64_t)((*mark & PLACE_BITS) - 1) * words;
        uint64_t differs = 0;
        for (int w = 0; w < words; w++) differs |= (row[w] ^ other[w]) & layout->compared_masks[w];
        if (!differs) return mark;
    }
}

INLINE bool is_later(const Layout *layout, const uint64_t *row, const uint64_t *other) {
    int64_t order = field_in(row, layout->order), other_order = field_in(other, layout->order);
    if (order != other_order) return order > other_order;
    uint64_t piece = field_in(row, layout->fields[PIECE]), other_piece = field_in(other, layout->fields[PIECE]);
    if (piece != other_piece) return piece > other_piece;
    return field_in(row, layout->fields[ROW]) > field_in(other, layout->fields[ROW]);
}

INLINE void copy_row(uint64_t *to, const uint64_t *from, int words) {
    for (int w = 0; w < words; w++) to[w] = from[w];
}

INLINE int64_t keep_last_of(Opening *opening, const Layout *layout, uint64_t *rows, int64_t count, uint32_t *marks,
                            int words) {
    uint64_t mask = clear_marks(marks, count);
    int64_t winners = 0, kept = 0;
    for (const uint64_t *row = rows; row < rows + count * words; row += words) {
        uint32_t *mark = mark_of(layout, rows, row, marks, mask, words);
        if (!*mark) {
            copy_row(rows + winners * words, row, words);
            *mark = ++winners;
            continue;
        }
        uint64_t *rival = rows + (int64_t)(*mark - 1) * words;
        bool wins = is_later(layout, row, rival);
        if (opening->settling == LIST_SUPERSEDED) {
            int64_t *listed = *opening->superseded_rows++;
            listed[0] = field_in(wins ? rival : row, layout->fields[PIECE]);
            listed[1] = field_in(wins ? rival : row, layout->fields[ROW]);
        }
        opening->superseded++;
        if (wins) copy_row(rival, row, words);
    }
    Place is_void = layout->fields[VOID];
    if (!is_void.mask && !is_void.base) return winners;
    for (const uint64_t *row = rows; row < rows + winners * words; row += words) {
        int64_t mark = field_in(row, is_void);
        if (!mark) copy_row(rows + kept++ * words, row, words);
        else if (mark != 1 && opening->marks_of_void) *opening->marks_of_void++ = mark;
    }
    opening->void_rows += winners - kept;
    return kept;
}

int64_t keep_last(Opening *opening, const Layout *layout, uint64_t *rows, int64_t count, uint32_t *marks) {
    if (layout->shape.words == 2) /* the usual case, as a constant */
        return keep_last_of(opening, layout, rows, count, marks, 2);
    return keep_last_of(opening, layout, rows, count, marks, layout->shape.words);
}

/* Copies the rows that share their cell with a neighbour, and returns their number. */
INLINE int64_t sharing_cells(const Layout *layout, const uint64_t *sorted, int64_t count, uint64_t *restrict out,
                             int words) {
    uint32_t is_last[1 + STRIP] = {[STRIP] = true}, is_shared[STRIP], positions[STRIP + WIDE_LANES];
    int64_t found = 0;
    for (int64_t start = 0; start < count; start += STRIP, sorted += STRIP * words) {
        int rows = smaller(STRIP, count - start);
        is_last[0] = is_last[STRIP];
        mark_cell_ends(layout, sorted, count - start, words, is_last + 1);
        for (int i = 0; i < rows; i++) is_shared[i] = !(is_last[i] & is_last[i + 1]);
        for (int shared = positions_of(is_shared, rows, positions), i = 0; i < shared; i++)
            copy_row(out + found++ * words, sorted + (int64_t)positions[i] * words, words);
    }
    return found;
}

INLINE void count_equals_of(Opening *opening, const Layout *layout, const uint64_t *sorted, int64_t count,
                            uint64_t *rows, uint32_t *marks, int words) {
    count = sharing_cells(layout, sorted, count, rows, words);
    uint64_t mask = clear_marks(marks, count);
    for (int64_t i = 0; i < count; i++) {
        uint32_t *mark = mark_of(layout, rows, rows + i * words, marks, mask, words);
        if (!*mark) {
            *mark = i + 1;
            continue;
        }
        uint64_t piece = field_in(rows + i * words, layout->fields[PIECE]);
        uint64_t first = field_in(rows + (int64_t)((*mark & PLACE_BITS) - 1) * words, layout->fields[PIECE]);
        opening->equal_rows++;
        opening->rows_with_equals[piece]++;
        opening->rows_with_equals[first] += !(*mark & HAS_AN_EQUAL);
        *mark |= HAS_AN_EQUAL;
        if (piece != first) opening->shares_rows[piece] = opening->shares_rows[first] = true;
    }
}

VECTORISED static void count_any_equals(Opening *opening, const Layout *layout, const uint64_t *sorted, int64_t count,
                                        uint64_t *spare, uint32_t *marks) {
    switch (layout->shape.words) {
        case 1: return count_equals_of(opening, layout, sorted, count, spare, marks, 1);
        case 2: return count_equals_of(opening, layout, sorted, count, spare, marks, 2);
        default: return count_equals_of(opening, layout, sorted, count, spare, marks, layout->shape.words);
    }
}

void count_equals(Opening *opening, const Layout *layout, const uint64_t *sorted, int64_t count, uint64_t *spare,
                  uint32_t *marks) {
    count_any_equals(opening, layout, sorted, count, spare, marks);
}
