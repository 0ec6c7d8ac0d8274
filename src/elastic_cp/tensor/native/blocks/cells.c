/* From sorted rows to a block's entries, with their margins and totals. */
#include <math.h>

#include "open.h"

enum { LANES = 8, HALF = LANES / 2 /* what a vector of AVX2 holds */ };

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
    typedef double __attribute__((vector_size(8 * HALF), aligned(8), may_alias)) Doubles;
    typedef int64_t __attribute__((vector_size(8 * HALF))) Bits;
    int old_type = opening->value_type, type = old_type;
    for (int first = 0; first < LANES; first += HALF) {
        Doubles total = {0}, absolute = {0}, squares = {0};
        for (int i = 0; i < count; i += LANES) {
            Doubles some = *(const Doubles *)(values + first + i);
            total += some;
            absolute += (Doubles)((Bits)some & INT64_MAX);
            squares += some * some;
        }
        for (int lane = 0; lane < HALF; lane++) {
            opening->total += total[lane];
            opening->absolute += absolute[lane];
            opening->squares += squares[lane];
        }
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
    double values[STRIP], sum = 0, negative = 0;
    for (int64_t i = 0; i < rows; i++, keys += words) {
        double value = value_of(field_in(keys, place), type);
        sum += value;
        negative -= value < 0 ? value : 0;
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
    opening->negative += negative;
}

/* Whether the rows are counts above 0, and a cell's other indices have 16 bits each, and 32 together. */
INLINE bool are_narrow_counts(const Opening *opening, const Layout *layout) {
    int bits = layout->shape.sorted_bits[0] - bits_for(layout->modes[opening->slice_mode].mask);
    bool is_narrow = opening->index_bytes == 2 && opening->modes <= 5 && bits <= 32 && !layout->cell_masks[1];
    return is_narrow && layout->fields[VALUE].base && !opening->entries;
}

INLINE void write_narrow_indices(Opening *opening, uint32_t (*rows)[STRIP], double *const *margins,
                                 const uint32_t *counts, int others, int count) {
    uint16_t narrow[MAX_MODES][STRIP], *restrict indices = (uint16_t *)opening->indices + opening->count * others;
    double magnitudes[STRIP];
    for (int column = 0; column < others; column++)
        for (int i = 0; i < STRIP; i++) narrow[column][i] = rows[column][i];
    for (int64_t i = 0; i < count; i++)
        for (int column = 0; column < others; column++) indices[i * others + column] = narrow[column][i];
    for (int i = 0; i < STRIP; i++) magnitudes[i] = (int32_t)counts[i];
    for (int column = 0; column < others; column++)
        for (int first = 0; margins[column] && first < STRIP / 8; first++) /* in strides, as in `write_rows` */
            UNROLLED for (int i = 0; i < STRIP; i += STRIP / 8) margins[column][rows[column][first + i]] += magnitudes[first + i];
}

VECTORISED __attribute__((noinline)) static void store_counts(Opening *opening, const uint32_t *counts, int count) {
    uint32_t total = 0, squares = 0, largest = 0;
    for (int i = 0; i < STRIP; i++) {
        total += counts[i], squares += counts[i] * counts[i];
        largest = counts[i] > largest ? counts[i] : largest;
    }
    if (largest > UINT8_MAX || opening->value_type > UINT16) {
        double values[STRIP];
        for (int i = 0; i < STRIP; i++) values[i] = counts[i];
        return write_values(opening, values, count, true);
    }
    opening->total += total, opening->absolute += total, opening->squares += squares;
    opening->largest = fmax(opening->largest, largest);
    uint8_t *restrict values = opening->values + opening->count * opening->value_type;
    if (opening->value_type == UINT8)
        for (int i = 0; i < count; i++) values[i] = counts[i];
    else
        for (int i = 0; i < count; i++) ((uint16_t *)values)[i] = counts[i];
}

void write_count_values(Opening *opening, const uint32_t *counts, int count) { store_counts(opening, counts, count); }

/* As `write_strip`, in 32 bits. Both lists are filled up to a STRIP with zeros. */
VECTORISED __attribute__((noinline)) static void write_counts(Opening *opening, const Layout *layout,
                                                              const uint64_t *keys, const uint32_t *counts, int count) {
    uint32_t cells[STRIP], slices[STRIP + 1], rows[MAX_MODES][STRIP];
    store_counts(opening, counts, count);
    Place slice = layout->modes[opening->slice_mode];
    int lowest = (64 - layout->shape.sorted_bits[0]) % 64, others = 0;
    double *margins[MAX_MODES];
    for (int i = 0; i < STRIP; i++) cells[i] = keys[i] >> lowest, slices[i] = keys[i] >> slice.shift & slice.mask;
    for (int mode = 0; mode < opening->modes; mode++) {
        if (mode == opening->slice_mode) continue;
        uint32_t mask = layout->modes[mode].mask, shift = mask ? layout->modes[mode].shift - lowest : 0;
        for (int i = 0; i < STRIP; i++) rows[others][i] = cells[i] >> shift & mask;
        margins[others++] = opening->summed_modes >> mode & 1 ? NULL : opening->margins[mode];
    }
    switch (others) { /* constants let the compiler vectorise */
        case 2: write_narrow_indices(opening, rows, margins, counts, 2, count); break;
        case 3: write_narrow_indices(opening, rows, margins, counts, 3, count); break;
        case 4: write_narrow_indices(opening, rows, margins, counts, 4, count); break;
        default: write_narrow_indices(opening, rows, margins, counts, 1, count);
    }
    uint32_t is_last[STRIP], lasts[STRIP + WIDE_LANES];
    slices[STRIP] = slices[count] = UINT32_MAX;
    for (int i = 0; i < STRIP; i++) is_last[i] = slices[i] ^ slices[i + 1];
    for (int found = positions_of(is_last, count, lasts), at = 0, start = 0; at < found; start = lasts[at++] + 1) {
        uint32_t sum = 0, end = lasts[at] + 1;
        for (int64_t i = start; i < end; i++) sum += counts[i];
        opening->margins[opening->slice_mode][slice.base + slices[start]] += sum;
        opening->slice_ends[slice.base + slices[start]] = opening->count + end;
    }
    opening->count += count;
}

/* As `sum_repeats` for narrow counts whose sum has 31 bits, without a branch for each row. */
INLINE void sum_counts(Opening *opening, const Layout *layout, const uint64_t *keys, int64_t rows, int words) {
    Place place = layout->fields[VALUE];
    int64_t before = opening->count;
    for (uint32_t unwritten = 0; rows > 0; rows -= STRIP, keys += STRIP * words) {
        uint32_t is_last[STRIP], lasts[STRIP + WIDE_LANES], counts[STRIP], sums[1 + STRIP], sum = unwritten;
        uint64_t strip[STRIP];
        mark_cell_ends(layout, keys, rows, words, is_last);
        int given = smaller(STRIP, rows), count = positions_of(is_last, given, lasts);
        opening->repeats += given;
        sums[0] = 0;
        if (count == given && !unwritten) {
            for (int64_t i = 0; i < count; i++) strip[i] = keys[i * words], counts[i] = field_in(keys + i * words, place);
        } else {
            if (place.mask) {
                for (int64_t i = 0; i < given; i++) counts[i] = sum += field_in(keys + i * words, place);
                look_up(counts, lasts, count, sums + 1);
            } else { /* All rows have one count, as single events do. */
                for (int i = 0; i < count; i++) sums[i + 1] = unwritten + (lasts[i] + 1) * (uint32_t)place.base;
                sum += given * place.base;
            }
            for (int i = 0; i < count; i++) counts[i] = sums[i + 1] - sums[i];
            UNROLLED for (int i = 0; i < count; i++) strip[i] = keys[(int64_t)lasts[i] * words];
            unwritten = sum - sums[count];
        }
        for (int i = count; i < STRIP; i++) strip[i] = counts[i] = 0;
        if (count) write_counts(opening, layout, strip, counts, count);
    }
    opening->repeats -= opening->count - before;
}

INLINE void write_cells_of(Opening *opening, const Layout *layout, const uint64_t *keys, int64_t rows, int words) {
    Place place = layout->fields[VALUE];
    if (are_narrow_counts(opening, layout) && rows * (place.base + place.mask) <= INT32_MAX)
        return sum_counts(opening, layout, keys, rows, words);
    int type = layout->value_type;
    uint64_t needs_sums = 0, magnitude = low_bits(8 * type - (type >= FLOAT32)), cell = layout->cell_masks[0];
    for (int64_t i = 1; i < rows; i++) needs_sums |= !((keys[i * words] ^ keys[(i - 1) * words]) & cell);
    for (int64_t i = 0; !place.base && i < rows; i++) needs_sums |= !(field_in(keys + i * words, place) & magnitude);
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
