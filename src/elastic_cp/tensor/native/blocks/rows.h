/* The fields of a row, from the reader to the block. Mirrored in scatter/row_format.py. */
#pragma once

#include "ids.h"
#include "records.h"

enum { LENGTH, BUCKET, ID, HEAD_FIELDS = ID + ID_FIELDS };
enum { VALUE, VOID, PIECE, ROW }; /* A body's first fields. Its columns follow. */

/* What a field holds: a number, or a label that the block gives a code. */
typedef enum { PLAIN, INTEGERS, TEXTS } Coding;

typedef struct {
    int64_t least, greatest;
} Range;

/* Says how some records are packed. For heads, the type is UINT8. */
typedef struct {
    int64_t count, value_type;
    Range of[MAX_FIELDS];
} Ranges;

static inline Packing packing_for(const Ranges *ranges) {
    Field fields[MAX_FIELDS];
    for (int f = 0; f < ranges->count; f++)
        fields[f] = (Field){ranges->of[f].least, bits_for((uint64_t)ranges->of[f].greatest - ranges->of[f].least)};
    return packing_of(fields, ranges->count);
}

static inline void set_value_type(Ranges *ranges, int type) {
    ranges->value_type = type;
    if (type == FLOAT32) ranges->of[VALUE] = (Range){0, UINT32_MAX};
    if (type == FLOAT64) ranges->of[VALUE] = (Range){INT64_MIN, INT64_MAX};
}

/* Widens `all`, which may be zeroed, to hold the records of `more` too. */
static inline void include_ranges(Ranges *all, const Ranges *more) {
    if (!all->count) *all = *more;
    for (int f = 0; f < all->count; f++)
        all->of[f] = (Range){smaller(all->of[f].least, more->of[f].least),
                             larger(all->of[f].greatest, more->of[f].greatest)};
    set_value_type(all, larger(all->value_type, more->value_type));
}

/* Converts values in place. */
INLINE void widen_values(uint64_t *values, int count, int from, int to) {
    if (from == to || to <= UINT16) return;
    for (int i = 0; i < count; i++) values[i] = bits_of(value_of(values[i], from), to);
}

enum { PLACES_AT_ONCE = 16 };

/* Finds each row's place, so that the groups of one label come together. `next` has each label's first free
 * place, and `places` room for PLACES_AT_ONCE more. An exact loop for each group would end unpredictably. */
INLINE void place_rows(const uint32_t *labels, const uint32_t *lengths, int64_t groups, int64_t rows,
                       uint32_t *restrict next, uint32_t *restrict places) {
    if (groups == rows) {
        for (int64_t i = 0; i < rows; i++) places[i] = next[labels[i]]++;
        return;
    }
    for (int64_t group = 0; group < groups; places += lengths[group++]) {
        uint32_t first = next[labels[group]];
        next[labels[group]] += lengths[group];
        for (int64_t at = 0; at < lengths[group]; at += PLACES_AT_ONCE)
            for (int i = 0; i < PLACES_AT_ONCE; i++) places[at + i] = first + (uint32_t)at + i;
    }
}

/* Turns counts into the places at which they begin. */
INLINE void to_starts(uint32_t *counts, int64_t count) {
    for (uint32_t i = 0, sum = 0; i < count; i++) {
        uint32_t own = counts[i];
        counts[i] = sum;
        sum += own;
    }
}

/* Points `pointer` at scratch memory for `count` items, whose old contents may be gone. */
#define SCRATCH(pointer, buffer, count)                                  \
    do {                                                                 \
        TRY(buffer_reserve(buffer, (count) * sizeof *(pointer) + PADDING, 0)); \
        (pointer) = (buffer)->data;                                      \
    } while (0)
