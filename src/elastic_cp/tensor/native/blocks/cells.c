/* From sorted rows to a block's entries, with their margins and totals. */
#include <math.h>

#include "open.h"

enum { LANES = 8 };

INLINE void store_values(uint8_t *to, const double *values, int count, int type) {
    for (int i = 0; i < count; i++) {
        if (type == UINT8)
            to[i] = (int32_t)values[i];
        else if (type == UINT16)
            ((uint16_t *)to)[i] = (int32_t)values[i];
        else if (type == FLOAT32)
            ((float *)to)[i] = values[i];
        else
            ((double *)to)[i] = values[i];
    }
}

/* `values` is filled up with zeros to a whole number of LANES. */
INLINE void write_values(Opening *opening, const double *values, int count, bool are_counts) {
    typedef double __attribute__((vector_size(8 * LANES), aligned(8), may_alias)) Doubles;
    typedef int64_t __attribute__((vector_size(8 * LANES))) Bits;
    int old_type = opening->value_type, type = old_type;
    Doubles total = {0}, absolute = {0}, squares = {0};
    for (int i = 0; i < count; i += LANES) {
        Doubles some = *(const Doubles *)(values + i);
        total += some;
        absolute += (Doubles)((Bits)some & INT64_MAX);
        squares += some * some;
    }
    for (int lane = 0; lane < LANES; lane++) {
        opening->total += total[lane];
        opening->absolute += absolute[lane];
        opening->squares += squares[lane];
    }
    uint64_t most = bits_of(opening->largest, FLOAT64); /* Magnitudes are in the order of their bits. */
    for (int i = 0; i < count; i++) {
        uint64_t bits = load((const uint8_t *)(values + i), 8) & INT64_MAX;
        most = bits > most ? bits : most;
    }
    double largest = opening->largest = value_of(most, FLOAT64);
    if (are_counts && largest <= UINT16_MAX)
        type = type_for(largest, type);
    else
        for (int i = 0; i < count; i++) type = type_for(values[i], type);

    for (int64_t i = opening->count - 1; type != old_type && i >= 0; i--) {
        double value = value_of(load(opening->values + i * old_type, old_type), old_type);
        store_values(opening->values + i * type, &value, 1, type);
    }
    opening->value_type = type;
    uint8_t *to = opening->values + opening->count * type;
    switch (type) {
        case UINT8: store_values(to, values, count, UINT8); break;
        case UINT16: store_values(to, values, count, UINT16); break;
        case FLOAT32: store_values(to, values, count, FLOAT32); break;
        default: store_values(to, values, count, FLOAT64);
    }
}

/* Writes the indices of a strip's other modes, and adds to all margins. The slices' rows come last. */
INLINE void write_rows(Opening *opening, uint32_t (*rows)[STRIP], double *const *margins, const double *magnitudes,
                         int others, int count) {
    uint16_t *restrict narrow = (uint16_t *)opening->indices + opening->count * others;
    uint32_t *restrict wide = (uint32_t *)opening->indices + opening->count * others;
    if (opening->index_bytes == 2)
        for (int i = 0; i < count; i++)
            for (int column = 0; column < others; column++) narrow[i * others + column] = rows[column][i];
    else
        for (int i = 0; i < count; i++)
            for (int column = 0; column < others; column++) wide[i * others + column] = rows[column][i];
    /* Neighbours often share a row, and each sum would wait for the last. So the strip is taken in strides. */
    for (int first = 0; first < STRIP / 8; first++)
        for (int i = first; i < count; i += STRIP / 8)
            for (int column = 0; column <= others; column++) margins[column][rows[column][i]] += magnitudes[i];
}

/* Inlined in each of its callers, it would double the time to compile. */
VECTORISED __attribute__((noinline)) static void write_strip(Opening *opening, const Layout *layout,
                                                             const uint64_t *keys, double *values,
                                                             int count, int words) {
    int others = opening->modes - 1;
    uint32_t all_rows[MAX_MODES][STRIP];
    double magnitudes[STRIP], *margins[MAX_MODES];
    for (int i = 0; i < count; i++) magnitudes[i] = fabs(values[i]);
    for (int mode = 0; mode < opening->modes; mode++) {
        bool is_slice_mode = mode == opening->slice_mode;
        Place place = layout->modes[mode];
        int column = is_slice_mode ? others : mode - (mode > opening->slice_mode);
        margins[column] = opening->margins[mode];
        uint32_t *rows = all_rows[column];
        if (words == 1)
            for (int64_t i = 0; i < count; i++) rows[i] = field_in(keys + i, place);
        else
            for (int64_t i = 0; i < count; i++) rows[i] = field_in(keys + i * words, place);
    }
    uint32_t *slices = all_rows[others], is_last[STRIP], lasts[STRIP + WIDE_LANES];
    for (int i = 0; i < count - 1; i++) is_last[i] = slices[i] ^ slices[i + 1];
    if (count) is_last[count - 1] = true;
    for (int found = positions_of(is_last, count, lasts), i = 0; i < found; i++)
        opening->slice_ends[slices[lasts[i]]] = opening->count + lasts[i] + 1;
    switch (others) { /* constants let the compiler vectorise */
        case 2: write_rows(opening, all_rows, margins, magnitudes, 2, count); break;
        case 3: write_rows(opening, all_rows, margins, magnitudes, 3, count); break;
        default: write_rows(opening, all_rows, margins, magnitudes, others, count);
    }
    for (int i = count; i % LANES; i++) values[i] = 0;
    write_values(opening, values, count, layout->value_type <= UINT16);
    opening->count += count;
}

/* A cell whose rows add up to 0 is no entry, but its labels count. */
INLINE void sum_repeats(Opening *opening, const Layout *layout, const uint64_t *keys, int64_t rows, int words) {
    Place place = layout->fields[VALUE];
    int type = layout->value_type, count = 0;
    int64_t addends = 0, repeats = 0;
    uint64_t strip[STRIP * MAX_WORDS];
    double values[STRIP], sum = 0;
    for (int64_t i = 0; i < rows; i++, keys += words) {
        double value = value_of(field_in(keys, place), type);
        sum += value;
        addends += value != 0;
        if (i + 1 < rows) {
            uint64_t differs = 0;
            for (int w = 0; w < words; w++) differs |= (keys[w] ^ keys[w + words]) & layout->cell_masks[w];
            if (!differs) continue;
        }
        repeats += addends - (addends > 0);
        for (int w = 0; w < words; w++) strip[count * words + w] = keys[w];
        values[count] = opening->entries & BINARY ? sum != 0 : sum;
        count += sum != 0 || opening->entries & WITH_ZEROS;
        for (int mode = 0; sum == 0 && mode < opening->modes; mode++)
            opening->has_zeros[mode][field_in(keys, layout->modes[mode])] = true;
        sum = addends = 0;
        if (count == STRIP) {
            write_strip(opening, layout, strip, values, count, words);
            count = 0;
        }
    }
    write_strip(opening, layout, strip, values, count, words);
    opening->repeats += repeats;
}

/* The same for counts above 0, without a branch for each row. */
INLINE void sum_counts(Opening *opening, const Layout *layout, const uint64_t *keys, int64_t rows, int words) {
    Place place = layout->fields[VALUE];
    uint64_t cell = layout->cell_masks[0], strip[STRIP];
    int64_t sum = 0, count = 0, before = opening->count;
    double values[STRIP];
    for (int64_t i = 0; i < rows; i++, keys += words) {
        int64_t is_last = i + 1 == rows || (keys[0] ^ keys[words]) & cell;
        strip[count] = keys[0];
        values[count] = sum += field_in(keys, place);
        sum &= is_last - 1;
        if ((count += is_last) < STRIP) continue;
        write_strip(opening, layout, strip, values, count, 1);
        count = 0;
    }
    write_strip(opening, layout, strip, values, count, 1);
    opening->repeats += rows - (opening->count - before);
}

/* The same where all rows have one count, as single events do. */
INLINE void count_rows(Opening *opening, const Layout *layout, const uint64_t *keys, int64_t rows, int words) {
    int64_t before = opening->count;
    for (int64_t start = 0, counted = 0; start < rows; start += STRIP, keys += STRIP * words) {
        uint32_t is_last[STRIP], lasts[1 + STRIP + WIDE_LANES];
        uint64_t strip[STRIP];
        double values[STRIP], each = layout->fields[VALUE].base;
        mark_cell_ends(layout, keys, rows - start, words, is_last);
        int count = positions_of(is_last, smaller(STRIP, rows - start), lasts + 1);
        lasts[0] = counted - start - 1;
        for (int i = 0; i < count; i++) values[i] = each * (int32_t)(lasts[i + 1] - lasts[i]);
        for (int i = 0; i < count; i++) strip[i] = keys[(int64_t)lasts[i + 1] * words];
        counted = start + (int32_t)lasts[count] + 1;
        write_strip(opening, layout, strip, values, count, 1);
    }
    opening->repeats += rows - (opening->count - before);
}

INLINE void write_cells_of(Opening *opening, const Layout *layout, const uint64_t *keys, int64_t rows, int words) {
    Place place = layout->fields[VALUE];
    int type = layout->value_type;
    uint64_t needs_sums = 0, magnitude = low_bits(8 * type - (type >= FLOAT32)), cell = layout->cell_masks[0];
    for (int64_t i = 1; i < rows; i++) needs_sums |= !((keys[i * words] ^ keys[(i - 1) * words]) & cell);
    for (int64_t i = 0; !place.base && i < rows; i++) needs_sums |= !(field_in(keys + i * words, place) & magnitude);
    if (needs_sums && place.base && !opening->entries && !layout->cell_masks[1])
        return place.mask ? sum_counts(opening, layout, keys, rows, words)
                          : count_rows(opening, layout, keys, rows, words);
    if (needs_sums || opening->entries) return sum_repeats(opening, layout, keys, rows, words);
    for (int64_t start = 0; start < rows; start += STRIP, keys += STRIP * words) {
        int count = smaller(STRIP, rows - start);
        double values[STRIP];
        for (int64_t i = 0; i < count; i++) values[i] = value_of(field_in(keys + i * words, place), type);
        write_strip(opening, layout, keys, values, count, words);
    }
}

VECTORISED static void write_any_cells(Opening *opening, const Layout *layout, const uint64_t *rows, int64_t count) {
    switch (layout->shape.words) { /* the usual cases, as constants */
        case 1: return write_cells_of(opening, layout, rows, count, 1);
        case 2: return write_cells_of(opening, layout, rows, count, 2);
        default: return write_cells_of(opening, layout, rows, count, layout->shape.words);
    }
}

void write_cells(Opening *opening, const Layout *layout, const uint64_t *rows, int64_t count) {
    write_any_cells(opening, layout, rows, count);
}
