/* Opening a bucket: from its tiles to its slices of a block. */
#pragma once

#include "radix.h"
#include "rows.h"
#include "sums.h"

/* What opening does with a field of the bodies, besides making modes of it. */
typedef enum { UNUSED, CARRIED, COMPARED, ORDERING } Use;

/* What becomes of rows that are equal. They are so in the COMPARED fields, and for counting also in their cell. */
typedef enum { ADD_EQUALS, COUNT_EQUALS, KEEP_LAST, LIST_SUPERSEDED } Settling;

/* The bits of `entries`: a sum that is not 0 becomes 1; a sum of 0 is an entry too. */
enum { BINARY = 1, WITH_ZEROS = 2 };

enum { OPENING_BUFFERS = 7 };

/* Mirrored in blocks/tile_opener.py. Outputs are zeroed, or have room for every row with values of any type. */
typedef struct {
    int64_t modes, slice_mode, entries, index_bytes, settling, dated_field /* or -1 */;
    int64_t summed_modes; /* a bit for each whose margins follow from the sums, and need no tally */
    int64_t uses[MAX_FIELDS], mode_fields[MAX_MODES], sizes[MAX_MODES];
    const uint32_t *rows_by_code[MAX_MODES];

    double *margins[MAX_MODES]; /* These three, and its size, are the bucket's own for the slice mode. */
    bool *has_zeros[MAX_MODES]; /* a cell whose rows add up to 0 */
    int64_t *slice_ends;        /* left 0 for a slice without entries */
    uint8_t *indices, *values;
    int64_t *dated_ones, *dated_rows; /* By code, or NULL. Rows that all count 1 are among the first alone. */
    double *dated_amounts;
    int64_t *rows_with_equals; /* by piece */
    bool *shares_rows;
    int64_t (*superseded_rows)[2]; /* the bucket's: a piece and a row */
    int64_t *marks_of_void;        /* likewise: for each void row that is left, its number unless that is 1 */
    int64_t value_type, count, repeats, equal_rows, superseded, void_rows;
    double total, absolute, squares, largest;
    Buffer buffers[OPENING_BUFFERS];
    Sums sums;
    double negative; /* the sizes of the rows below 0 that may have cancelled others in their cells */
} Opening;

/* An opened row is its slice, its other indices in order, its value, and then the fields that are not UNUSED.
 * No field straddles two words. */
typedef struct {
    KeyShape shape;
    Place modes[MAX_MODES], fields[MAX_FIELDS];
    Place order; /* Of equal rows, the one with the greatest is the last. It may have no bits. */
    uint64_t cell_masks[MAX_WORDS], compared_masks[MAX_WORDS];
    int value_type, free_bits /* in the last word */;
} Layout;

/* Marks those of a strip of sorted rows that differ from the next in the first word of their cell, or are last. */
INLINE void mark_cell_ends(const Layout *layout, const uint64_t *rows, int64_t left, int words,
                           uint32_t *restrict is_last) {
    uint64_t cell = layout->cell_masks[0];
    for (int64_t i = 0, count = smaller(STRIP, left - 1); i < count; i++)
        is_last[i] = ((rows[i * words] ^ rows[(i + 1) * words]) & cell) != 0;
    if (left <= STRIP) is_last[left - 1] = true;
}

/* Takes one slice's rows, and room for 8 marks a row. Returns how many rows are left. */
PRIVATE int64_t keep_last(Opening *opening, const Layout *layout, uint64_t *rows, int64_t count, uint32_t *marks);

/* Takes whole slices, sorted, and room for as many rows and their marks. */
PRIVATE void count_equals(Opening *opening, const Layout *layout, const uint64_t *sorted, int64_t count,
                          uint64_t *spare, uint32_t *marks);

/* Takes whole slices, sorted, and sums the rows of each cell. */
PRIVATE void write_cells(Opening *opening, const Layout *layout, const uint64_t *rows, int64_t count);

/* Writes the values of the next entries, and adds them to the totals. `counts` is filled up to a STRIP with zeros. */
PRIVATE void write_count_values(Opening *opening, const uint32_t *counts, int count);
