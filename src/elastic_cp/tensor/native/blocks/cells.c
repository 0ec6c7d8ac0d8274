/* From runs to a block's cells: gather some buckets as keys in the order of their slices, sort each slice,
 * sum the repeats, and write them out. */
#include <math.h>

#include "builder.h"
#include "radix.h"

enum {
    BATCH_ROWS = 1 << 15,   /* small buckets are gathered together, up to this */
    WRITTEN_ROWS = 1 << 11, /* sorted slices are written out while they are in the first-level cache */
    LANES = 8,
};

/* Mirrored in builder.py. Arrays are zeroed, or have room for every row with values of any type. */
typedef struct {
    const uint32_t *rows_by_code[MAX_MODES];
    int64_t sizes[MAX_MODES];
    const int64_t *bucket_slices; /* each bucket's first slice, and the end */
    int64_t binary, index_bytes;

    double *margins[MAX_MODES];
    int64_t *slice_ends; /* left 0 for a slice without entries */
    uint8_t *indices, *values;
    int64_t value_type, count, repeats;
    double total, absolute, squares, largest;
} Cells;

/* A key is the slice, the other indices in order, and the value. No field straddles two words. */
typedef struct {
    KeyShape shape;
    Place places[MAX_FIELDS];
    uint64_t cell_masks[MAX_WORDS];
    int free_bits; /* in the last word */
    uint32_t first_slice, slices;
} Layout;

static void append_field(Layout *layout, int field, int bits, bool is_sorted, bool is_index) {
    if (!bits) return;
    if (bits > layout->free_bits) {
        layout->shape.words++;
        layout->free_bits = 64;
    }
    Place place = {layout->shape.words - 1, layout->free_bits -= bits, low_bits(bits)};
    layout->places[field] = place;
    if (is_sorted) layout->shape.sorted_bits[place.word] += bits;
    if (is_index) layout->cell_masks[place.word] |= place.mask << place.shift;
}

static Layout lay_out(const Builder *builder, const Cells *cells, int first_bucket, int end_bucket) {
    Layout layout = {.first_slice = cells->bucket_slices[first_bucket]};
    layout.slices = cells->bucket_slices[end_bucket] - layout.first_slice;
    append_field(&layout, builder->slice_mode, bits_for(layout.slices - 1), true, true);
    for (int mode = 0; mode < builder->modes; mode++)
        if (mode != builder->slice_mode)
            append_field(&layout, mode, bits_for(cells->sizes[mode] - 1), true, true);
    /* A sum of floats depends on their order, which must not be the order of arrival. */
    append_field(&layout, builder->modes, 8 * builder->value_type, builder->value_type >= FLOAT32, false);
    return layout;
}

typedef struct {
    uint32_t slice, length;
    int64_t offset; /* from a row's place among those gathered to its place in its slice */
} Group;

/* Reused from one batch of buckets to the next. */
typedef struct {
    Buffer keys, sorted, groups, slice_ends;
    Buffer is_last; /* for each row gathered, whether it ends its group */
} Scratch;

/* Turns at most TILE bodies into keys, as yet without their slices. */
INLINE void make_keys(const Builder *builder, const Cells *cells, const Layout *layout, const Run *run,
                      const uint8_t *bodies, int count, uint64_t *restrict keys, int words) {
    Words from;
    load_words(&run->body, bodies, count, from);
    memset(keys, 0, count * words * sizeof *keys);
    for (int mode = 0; mode <= builder->modes; mode++) {
        if (mode == builder->slice_mode) continue;
        Place place = run->body.places[body_field(mode, builder->slice_mode)], to = layout->places[mode];
        if (mode < builder->modes) {
            const uint32_t *rows = cells->rows_by_code[mode];
            for (int64_t i = 0; i < count; i++)
                keys[i * words + to.word] |= (uint64_t)rows[get_field(place, from, i)] << to.shift;
        } else {
            uint64_t values[TILE];
            for (int i = 0; i < count; i++) values[i] = get_field(place, from, i);
            widen_values(values, count, run->value_type, builder->value_type);
            for (int64_t i = 0; i < count; i++) keys[i * words + to.word] |= values[i] << to.shift;
        }
    }
}

INLINE void read_heads(const Builder *builder, const Cells *cells, const Layout *layout, const Run *run,
                       const uint8_t *heads, int count, Group *restrict groups) {
    Words from;
    load_words(&run->head, heads, count, from);
    const uint32_t *rows = cells->rows_by_code[builder->slice_mode];
    Place slice = run->head.places[SLICE], length = run->head.places[LENGTH];
    for (int i = 0; i < count; i++)
        groups[i] = (Group){rows[get_field(slice, from, i)] - layout->first_slice, get_field(length, from, i)};
}

/* Lists the groups of some buckets, and finds where each goes. */
INLINE void place_groups(const Builder *builder, const Cells *cells, const Layout *layout, int first, int end,
                         const Scratch *scratch, int64_t rows) {
    Group *groups = scratch->groups.data, *last = groups;
    for (const Run *run = builder->runs; run; run = run->next) {
        if (run->next) {
            const uint8_t *next = bucket_heads(run->next, first);
            int64_t bytes = smaller(bytes_between(run->next, first, end), 2048);
            for (int64_t at = 0; at < bytes; at += 64) __builtin_prefetch(next + at, 0, 2);
            if (run->next->next) __builtin_prefetch(&run->next->next->starts[first]);
        }
        for (int bucket = first; bucket < end; last += bucket_groups(run, bucket++))
            for (int64_t at = 0; at < bucket_groups(run, bucket); at += TILE)
                read_heads(builder, cells, layout, run, bucket_heads(run, bucket) + at * run->head.stride,
                           smaller(TILE, bucket_groups(run, bucket) - at), last + at);
    }
    int64_t *next = memset(scratch->slice_ends.data, 0, (layout->slices + 1) * sizeof *next), row = 0;
    uint8_t *restrict is_last = memset(scratch->is_last.data, 0, rows);
    for (Group *group = groups; group < last; group++) next[group->slice + 1] += group->length;
    for (uint32_t slice = 0; slice < layout->slices; slice++) next[slice + 1] += next[slice];
    for (Group *group = groups; group < last; group++) {
        group->offset = next[group->slice] - row;
        next[group->slice] += group->length;
        is_last[(row += group->length) - 1] = 1;
    }
}

/* Puts the keys of some buckets in their slices. A loop for each group would end unpredictably. */
INLINE void gather(const Builder *builder, const Cells *cells, const Layout *layout, int first, int end,
                   const Scratch *scratch, int words) {
    const Group *group = scratch->groups.data;
    const uint8_t *is_last = scratch->is_last.data;
    uint64_t *restrict keys = scratch->keys.data, tile[TILE * MAX_WORDS];
    int shift = layout->places[builder->slice_mode].shift;
    for (const Run *run = builder->runs; run; run = run->next)
        for (int bucket = first; bucket < end; bucket++) {
            int64_t rows = run->starts[bucket + 1].row - run->starts[bucket].row;
            for (int64_t at = 0; at < rows; at += TILE) {
                int count = smaller(TILE, rows - at);
                make_keys(builder, cells, layout, run, bucket_bodies(run, bucket) + at * run->body.stride, count,
                          tile, words);
                for (int i = 0; i < count; i++, keys += words, group += *is_last++) {
                    uint64_t *to = keys + group->offset * words;
                    to[0] = tile[i * words] | (uint64_t)group->slice << shift;
                    for (int w = 1; w < words; w++) to[w] = tile[i * words + w];
                }
            }
        }
}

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
INLINE void write_values(Cells *cells, const double *values, int count, bool are_counts) {
    typedef double __attribute__((vector_size(8 * LANES), aligned(8), may_alias)) Doubles;
    typedef int64_t __attribute__((vector_size(8 * LANES))) Bits;
    int old_type = cells->value_type, type = old_type;
    Doubles total = {0}, absolute = {0}, squares = {0};
    for (int i = 0; i < count; i += LANES) {
        Doubles some = *(const Doubles *)(values + i);
        total += some;
        absolute += (Doubles)((Bits)some & INT64_MAX);
        squares += some * some;
    }
    for (int lane = 0; lane < LANES; lane++) {
        cells->total += total[lane];
        cells->absolute += absolute[lane];
        cells->squares += squares[lane];
    }
    uint64_t most = bits_of(cells->largest, FLOAT64); /* Magnitudes are in the order of their bits. */
    for (int i = 0; i < count; i++) {
        uint64_t bits = load((const uint8_t *)(values + i), 8) & INT64_MAX;
        most = bits > most ? bits : most;
    }
    double largest = cells->largest = value_of(most, FLOAT64);
    if (are_counts && largest <= UINT16_MAX)
        type = type_for(largest, type);
    else
        for (int i = 0; i < count; i++) type = type_for(values[i], type);

    for (int64_t i = cells->count - 1; type != old_type && i >= 0; i--) {
        double value = value_of(load(cells->values + i * old_type, old_type), old_type);
        store_values(cells->values + i * type, &value, 1, type);
    }
    cells->value_type = type;
    uint8_t *to = cells->values + cells->count * type;
    switch (type) {
        case UINT8: store_values(to, values, count, UINT8); break;
        case UINT16: store_values(to, values, count, UINT16); break;
        case FLOAT32: store_values(to, values, count, FLOAT32); break;
        default: store_values(to, values, count, FLOAT64);
    }
}

/* Writes the indices of a tile's other modes, and adds to all margins. The slices' rows come last. */
INLINE void write_rows(Cells *cells, uint32_t (*rows)[TILE], double *const *margins, const double *magnitudes,
                         int others, int count) {
    uint16_t *restrict narrow = (uint16_t *)cells->indices + cells->count * others;
    uint32_t *restrict wide = (uint32_t *)cells->indices + cells->count * others;
    if (cells->index_bytes == 2)
        for (int i = 0; i < count; i++)
            for (int column = 0; column < others; column++) narrow[i * others + column] = rows[column][i];
    else
        for (int i = 0; i < count; i++)
            for (int column = 0; column < others; column++) wide[i * others + column] = rows[column][i];
    /* Neighbours often share a row, and each sum would wait for the last. So the tile is taken in strides. */
    for (int first = 0; first < TILE / 8; first++)
        for (int i = first; i < count; i += TILE / 8)
            for (int column = 0; column <= others; column++) margins[column][rows[column][i]] += magnitudes[i];
}

/* Inlined in each of its callers, it would double the time to compile. */
VECTORISED __attribute__((noinline)) static void write_tile(const Builder *builder, Cells *cells,
                                                            const Layout *layout, const uint64_t *keys,
                                                            double *values, int count, int words) {
    int others = builder->modes - 1;
    uint32_t all_rows[MAX_MODES][TILE];
    double magnitudes[TILE], *margins[MAX_MODES];
    for (int i = 0; i < count; i++) magnitudes[i] = fabs(values[i]);
    for (int mode = 0; mode < builder->modes; mode++) {
        bool is_slice_mode = mode == builder->slice_mode;
        Place place = layout->places[mode];
        int column = is_slice_mode ? others : body_field(mode, builder->slice_mode);
        margins[column] = cells->margins[mode];
        uint32_t *rows = all_rows[column], first = is_slice_mode ? layout->first_slice : 0;
        for (int64_t i = 0; i < count; i++)
            rows[i] = first + (keys[i * words + place.word] >> place.shift & place.mask);
    }
    int64_t *ends = cells->slice_ends, written = cells->count;
    for (int i = 0; i < count; i++) ends[all_rows[others][i]] = written + i + 1;
    switch (others) { /* constants let the compiler vectorise */
        case 2: write_rows(cells, all_rows, margins, magnitudes, 2, count); break;
        case 3: write_rows(cells, all_rows, margins, magnitudes, 3, count); break;
        default: write_rows(cells, all_rows, margins, magnitudes, others, count);
    }
    for (int i = count; i % LANES; i++) values[i] = 0;
    write_values(cells, values, count, builder->value_type <= UINT16);
    cells->count += count;
}

INLINE void sum_repeats(const Builder *builder, Cells *cells, const Layout *layout, const uint64_t *keys,
                        int64_t rows, int words) {
    Place place = layout->places[builder->modes];
    int type = builder->value_type, count = 0;
    int64_t distinct = 0;
    uint64_t tile[TILE * MAX_WORDS];
    double values[TILE], sum = 0;
    for (int64_t i = 0; i < rows; i++, keys += words) {
        sum += value_of(keys[words - 1] >> place.shift & place.mask, type);
        if (i + 1 < rows) {
            uint64_t differs = 0;
            for (int w = 0; w < words; w++) differs |= (keys[w] ^ keys[w + words]) & layout->cell_masks[w];
            if (!differs) continue;
        }
        distinct++;
        for (int w = 0; w < words; w++) tile[count * words + w] = keys[w];
        values[count] = cells->binary ? 1 : sum;
        count += sum != 0;
        sum = 0;
        if (count == TILE) {
            write_tile(builder, cells, layout, tile, values, count, words);
            count = 0;
        }
    }
    write_tile(builder, cells, layout, tile, values, count, words);
    cells->repeats += rows - distinct;
}

/* Takes whole slices, sorted. */
INLINE void write_slices(const Builder *builder, Cells *cells, const Layout *layout, const uint64_t *keys,
                         int64_t rows, int words) {
    uint64_t may_repeat = words > 1;
    for (int64_t i = 1; words == 1 && i < rows; i++)
        may_repeat |= !((keys[i] ^ keys[i - 1]) & layout->cell_masks[0]);
    if (may_repeat || cells->binary) return sum_repeats(builder, cells, layout, keys, rows, words);
    Place place = layout->places[builder->modes];
    int type = builder->value_type;
    for (int64_t start = 0; start < rows; start += TILE, keys += TILE) {
        int count = smaller(TILE, rows - start);
        double values[TILE];
        for (int i = 0; i < count; i++) values[i] = value_of(keys[i] >> place.shift & place.mask, type);
        write_tile(builder, cells, layout, keys, values, count, 1);
    }
}

INLINE void write_batch(const Builder *builder, Cells *cells, const Layout *layout, int first, int end,
                        const Scratch *scratch, int64_t rows, int words) {
    place_groups(builder, cells, layout, first, end, scratch, rows);
    gather(builder, cells, layout, first, end, scratch, words);
    uint64_t *keys = scratch->keys.data, *sorted = scratch->sorted.data;
    const int64_t *ends = scratch->slice_ends.data;
    int slice_bits = bits_for(layout->places[builder->slice_mode].mask);
    for (int64_t start = 0, written = 0; start < rows; start = *ends++) {
        sort_keys(&layout->shape, slice_bits, keys + start * words, sorted + (start - written) * words,
                  *ends - start);
        if (*ends - written < WRITTEN_ROWS && *ends < rows) continue;
        write_slices(builder, cells, layout, sorted, *ends - written, words);
        written = *ends;
    }
}

VECTORISED static Status write_cells(Builder *builder, Cells *cells, Scratch *scratch) {
    int64_t starts[BUCKETS + 1] = {0}, group_starts[BUCKETS + 1] = {0};
    for (const Run *run = builder->runs; run; run = run->next)
        for (int bucket = 0; bucket <= BUCKETS; bucket++) {
            starts[bucket] += run->starts[bucket].row;
            group_starts[bucket] += run->starts[bucket].group;
        }

    for (int first = 0, end; first < BUCKETS; first = end) {
        for (end = first + 1; end < BUCKETS && starts[end + 1] - starts[first] <= BATCH_ROWS;) end++;
        int64_t rows = starts[end] - starts[first], groups = group_starts[end] - group_starts[first];
        if (!rows) continue;
        Layout layout = lay_out(builder, cells, first, end);
        int words = layout.shape.words;
        TRY(buffer_reserve(&scratch->keys, rows * words * sizeof(uint64_t), 0));
        TRY(buffer_reserve(&scratch->sorted, rows * words * sizeof(uint64_t), 0));
        TRY(buffer_reserve(&scratch->is_last, rows, 0));
        TRY(buffer_reserve(&scratch->groups, groups * sizeof(Group), 0));
        TRY(buffer_reserve(&scratch->slice_ends, (layout.slices + 1) * sizeof(int64_t), 0));
        if (words == 1) /* the usual case, as a constant */
            write_batch(builder, cells, &layout, first, end, scratch, rows, 1);
        else
            write_batch(builder, cells, &layout, first, end, scratch, rows, words);
        for (int stage = 0; stage < end / STAGE_BUCKETS; stage++) builder_free_stage(builder, stage);
    }
    return OK;
}

/* Empties the builder, which can then only be closed. */
Status builder_sort(Builder *builder, Cells *cells) {
    TRY(builder_seal(builder));
    Scratch scratch = {0};
    cells->value_type = UINT8;
    Status status = write_cells(builder, cells, &scratch);
    buffer_free(&scratch.keys);
    buffer_free(&scratch.groups);
    buffer_free(&scratch.sorted);
    buffer_free(&scratch.slice_ends);
    buffer_free(&scratch.is_last);
    builder_free_runs(builder);
    return status;
}
