/* Gathers a bucket's rows in the order of their slices, and settles, sorts and writes each slice. */
#include "open.h"

#include <math.h>

enum { WRITTEN_ROWS = 1 << 10 /* sorted slices are written out while they are in the first-level cache */ };
enum { GATHERED, SORTED, NEXT, PLACES, MARKS, BUFFERS };

/* Mirrored in blocks/tile_opener.py. */
typedef struct {
    const Ranges *ranges;
    const uint8_t *records;
    const uint32_t *slices, *lengths; /* of each label */
    int64_t labels, rows;
} Tile;

static Place append_field(Layout *layout, int bits, uint64_t base, bool is_sorted) {
    if (!bits) return (Place){.base = base};
    if (bits > layout->free_bits) {
        layout->shape.words++;
        layout->free_bits = 64;
    }
    Place place = {layout->shape.words - 1, layout->free_bits -= bits, low_bits(bits), base};
    if (is_sorted) layout->shape.sorted_bits[place.word] += bits;
    return place;
}

static Layout lay_out(const Opening *opening, const Ranges *ranges, int slice_bits) {
    Layout layout = {.shape.words = 1, .free_bits = 64, .value_type = ranges->value_type};
    for (int turn = -1; turn < opening->modes; turn++) {
        if (turn == opening->slice_mode) continue;
        int mode = turn < 0 ? opening->slice_mode : turn;
        int bits = turn < 0 ? slice_bits : bits_for(opening->sizes[mode] - 1);
        Place place = layout.modes[mode] = append_field(&layout, bits, 0, true);
        layout.cell_masks[place.word] |= place.mask << place.shift;
    }
    if (opening->settling == COUNT_EQUALS) memcpy(layout.compared_masks, layout.cell_masks, sizeof layout.cell_masks);
    for (int f = 0; f < ranges->count; f++) {
        if (opening->uses[f] == UNUSED) continue;
        /* A sum of floats depends on their order, which must not be the order of arrival. */
        bool is_float = f == VALUE && ranges->value_type >= FLOAT32;
        Range range = ranges->of[f];
        int bits = bits_for((uint64_t)range.greatest - range.least);
        Place place = layout.fields[f] = append_field(&layout, bits, is_float ? 0 : range.least, is_float);
        if (opening->uses[f] == COMPARED) layout.compared_masks[place.word] |= place.mask << place.shift;
        if (opening->uses[f] == ORDERING) layout.order = place;
    }
    return layout;
}

/* A row need only tell its slice from those that are written with it. That often saves it a second word. */
static Layout narrowest_layout(const Opening *opening, const Ranges *ranges, int64_t rows) {
    int64_t slices = opening->sizes[opening->slice_mode], bits = bits_for(slices - 1);
    Layout layout = lay_out(opening, ranges, bits);
    while (--bits >= bits_for(STRIP * slices / larger(rows, 1))) {
        Layout narrower = lay_out(opening, ranges, bits);
        if (narrower.shape.words < layout.shape.words) return narrower;
    }
    return layout;
}

/* Puts a tile's rows at their places, as yet without their slices. */
INLINE void gather(const Opening *opening, const Layout *layout, const Tile *tile, const uint32_t *places,
                   uint64_t *restrict gathered, int words) {
    Packing from = packing_for(tile->ranges);
    Words read, written;
    for (int64_t start = 0; start < tile->rows; start += STRIP) {
        int count = smaller(STRIP, tile->rows - start);
        uint64_t numbers[STRIP];
        fetch(tile->records + (start + count) * from.stride, count * from.stride);
        load_words(&from, tile->records + start * from.stride, count, read);
        for (int w = 0; w < words; w++) memset(written[w], 0, count * sizeof(uint64_t));
        for (int mode = 0; mode < opening->modes; mode++) {
            if (mode == opening->slice_mode) continue;
            Place code = from.places[opening->mode_fields[mode]], row = layout->modes[mode];
            const uint32_t *by_code = opening->rows_by_code[mode];
            if (vector_bits < 512) { /* Without fast gathers, one plain loop beats three. */
                const uint64_t *in = read[code.word];
                uint64_t *restrict out = written[row.word];
                UNROLLED for (int i = 0; i < count; i++)
                    out[i] |= (uint64_t)(by_code + code.base)[in[i] >> code.shift & code.mask] << row.shift;
                continue;
            }
            uint32_t codes[STRIP], rows[STRIP];
            for (int i = 0; i < count; i++) codes[i] = get_field(code, read, i);
            look_up(by_code, codes, count, rows);
            for (int i = 0; i < count; i++) put_field(row, written, i, rows[i]);
        }
        for (int f = 0; f < from.fields; f++) {
            if (!layout->fields[f].mask) continue;
            if (f != VALUE) {
                move_fields(from.places[f], read, layout->fields[f], written, count);
                continue;
            }
            get_fields(from.places[f], read, count, numbers);
            widen_values(numbers, count, tile->ranges->value_type, layout->value_type);
            put_fields(layout->fields[f], written, count, numbers);
        }
        for (int i = 0; i < count; i++)
            for (int w = 0; w < words; w++) gathered[(int64_t)places[start + i] * words + w] = written[w][i];
    }
}

INLINE void tally_dates(Opening *opening, const Layout *layout, const uint64_t *rows, int64_t count, int words) {
    Place code = layout->fields[opening->dated_field], value = layout->fields[VALUE];
    const uint64_t *end = rows + count * words;
    if (!value.mask && value.base == 1) {
        int64_t *restrict ones = opening->dated_ones;
        for (const uint64_t *row = rows; row < end; row += words) ones[field_in(row, code)]++;
        return;
    }
    for (const uint64_t *row = rows; row < end; row += words) {
        opening->dated_rows[field_in(row, code)]++;
        opening->dated_amounts[field_in(row, code)] += fabs(value_of(field_in(row, value), layout->value_type));
    }
}

INLINE void tally_sums(const Opening *opening, const Layout *layout, const uint64_t *rows, int64_t count, int words) {
    SumsStrip strip;
    for (; count > 0; count -= STRIP, rows += STRIP * words) {
        int own = smaller(STRIP, count);
        uint32_t codes[STRIP];
        Place dated = opening->dated_field < 0 ? (Place){0} : layout->fields[opening->dated_field];
        for (int i = 0; i < own; i++) codes[i] = field_in(rows + i * words, dated);
        look_up(opening->sums.stamps, codes, own, strip.stamps);
        for (int mode = 0; mode < opening->modes; mode++)
            for (int i = 0; i < own; i++) strip.rows[mode][i] = field_in(rows + i * words, layout->modes[mode]);
        for (int i = 0; opening->sums.has_floats && i < own; i++)
            strip.values[i] = value_of(field_in(rows + i * words, layout->fields[VALUE]), layout->value_type);
        add_to_sums(&opening->sums, &strip, opening->modes, own);
    }
}

INLINE void write_slices(Opening *opening, Layout *layout, const uint32_t *ends, int words) {
    uint64_t *gathered = opening->buffers[GATHERED].data, *sorted = opening->buffers[SORTED].data;
    uint32_t *marks = opening->buffers[MARKS].data;
    Place *place = &layout->modes[opening->slice_mode];
    int64_t slices = opening->sizes[opening->slice_mode];
    for (int64_t slice = 0, start = 0, waiting = 0; slice < slices; start = ends[slice++]) {
        uint64_t *rows = gathered + start * words, *out = sorted + waiting * words;
        int64_t count = ends[slice] - start;
        if (opening->settling >= KEEP_LAST) count = keep_last(opening, layout, rows, count, marks);
        if (opening->settling == LIST_SUPERSEDED) continue;
        uint64_t own = (slice - place->base) << place->shift;
        for (int64_t i = 0; i < count; i++) rows[i * words] |= own;
        sort_keys(&layout->shape, bits_for(place->mask), rows, out, count);
        if ((waiting += count) < WRITTEN_ROWS && slice + 1 < slices && slice - place->base < place->mask) continue;
        if (opening->settling == COUNT_EQUALS) count_equals(opening, layout, sorted, waiting, gathered, marks);
        if (opening->dated_field >= 0 && opening->dated_ones) tally_dates(opening, layout, sorted, waiting, words);
        if (opening->sums.count) tally_sums(opening, layout, sorted, waiting, words);
        write_cells(opening, layout, sorted, waiting);
        waiting = 0, place->base = slice + 1;
    }
}

INLINE void open_rows(Opening *opening, Layout *layout, const Tile *tiles, int64_t count, int words) {
    uint32_t *next = opening->buffers[NEXT].data, *places = opening->buffers[PLACES].data;
    for (const Tile *tile = tiles; tile < tiles + count; tile++) {
        place_rows(tile->slices, tile->lengths, tile->labels, tile->rows, next, places);
        gather(opening, layout, tile, places, opening->buffers[GATHERED].data, words);
    }
    write_slices(opening, layout, next, words);
}

VECTORISED Status open_bucket(Opening *opening, const Tile *tiles, int64_t count) {
    int64_t slices = opening->sizes[opening->slice_mode], rows = 0, longest = 0;
    Buffer *buffers = opening->buffers;
    Ranges ranges = {0};
    uint32_t *next;
    SCRATCH(next, &buffers[NEXT], slices);
    memset(next, 0, slices * sizeof *next);
    for (const Tile *tile = tiles; tile < tiles + count; tile++) {
        if ((rows += tile->rows) >= INT32_MAX) return TOO_MANY_ROWS;
        include_ranges(&ranges, tile->ranges);
        for (int64_t i = 0; i < tile->labels; i++) longest = larger(longest, next[tile->slices[i]] += tile->lengths[i]);
        TRY(buffer_reserve(&buffers[PLACES], (tile->rows + PLACES_AT_ONCE) * sizeof(uint32_t), 0));
    }
    to_starts(next, slices);
    Layout layout = narrowest_layout(opening, &ranges, rows);
    int words = layout.shape.words;
    TRY(buffer_reserve(&buffers[GATHERED], rows * words * sizeof(uint64_t), 0));
    TRY(buffer_reserve(&buffers[SORTED], (longest + WRITTEN_ROWS) * words * sizeof(uint64_t), 0));
    TRY(buffer_reserve(&buffers[MARKS], 8 * (longest + WRITTEN_ROWS) * sizeof(uint32_t), 0));
    switch (words) { /* the usual cases, as constants */
        case 1: open_rows(opening, &layout, tiles, count, 1); break;
        case 2: open_rows(opening, &layout, tiles, count, 2); break;
        default: open_rows(opening, &layout, tiles, count, words);
    }
    return OK;
}

Status open_stride(const Ranges *ranges, int64_t *bytes_a_record) {
    *bytes_a_record = packing_for(ranges).stride;
    return OK;
}

Status open_field(const Ranges *ranges, const uint8_t *records, int64_t rows, int64_t field, uint64_t *restrict out) {
    Packing packing = packing_for(ranges);
    Place place = packing.places[field];
    records += packing.offsets[place.word];
    for (int64_t i = 0; i < rows; i++)
        out[i] = (load(records + i * packing.stride, 8) >> place.shift & place.mask) + place.base;
    return OK;
}

Status open_end(Opening *opening) {
    _Static_assert((int)BUFFERS <= OPENING_BUFFERS, "one for each name");
    for (int i = 0; i < OPENING_BUFFERS; i++) buffer_free(&opening->buffers[i]);
    return OK;
}
