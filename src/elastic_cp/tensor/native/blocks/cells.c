/* From runs to a block's cells: gather some buckets as keys in the order of their slices, sort each slice,
 * sum the repeats, and write them out. */
#include <math.h>
#include <unistd.h>

#include "builder.h"
#include "radix.h"

enum { BATCH_ROWS = 1 << 15 /* small buckets are sorted together, up to this */, RELEASES = 16 };

/* Mirrored in builder.py. Arrays are zeroed, or have room for every row with values of any type. */
typedef struct {
    const uint32_t *rows_by_code[MAX_MODES];
    int64_t sizes[MAX_MODES];
    const int64_t *bucket_slices; /* each bucket's first slice, and the end */
    int64_t binary, index_bytes;

    double *margins[MAX_MODES];
    int64_t *slice_lengths;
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
} Group;

/* Reused from one batch of buckets to the next. */
typedef struct {
    Buffer keys, groups, slice_starts;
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
            for (int i = 0; i < count; i++)
                keys[i * words + to.word] |= (uint64_t)rows[get_field(place, from, i)] << to.shift;
        } else {
            uint64_t values[TILE];
            for (int i = 0; i < count; i++) values[i] = get_field(place, from, i);
            widen_values(values, count, run->value_type, builder->value_type);
            for (int i = 0; i < count; i++) keys[i * words + to.word] |= values[i] << to.shift;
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

/* Lists the groups of some buckets, and their rows' keys in the same order. */
INLINE void gather(const Builder *builder, const Cells *cells, const Layout *layout, int first, int end,
                   Group *groups, uint64_t *keys, int words) {
    for (const Run *run = builder->runs; run; run = run->next) {
        if (run->next) {
            const uint8_t *next = bucket_heads(run->next, first);
            int64_t bytes = smaller(bucket_heads(run->next, end) - next, 2048);
            for (int64_t at = 0; at < bytes; at += 64) __builtin_prefetch(next + at);
            if (run->next->next) __builtin_prefetch(&run->next->next->starts[first]);
        }
        for (int bucket = first; bucket < end; bucket++) {
            const uint8_t *heads = bucket_heads(run, bucket), *bodies = bucket_bodies(run, bucket);
            int64_t group_count = bucket_groups(run, bucket);
            int64_t rows = run->starts[bucket + 1].row - run->starts[bucket].row;
            for (int64_t at = 0; at < group_count; at += TILE)
                read_heads(builder, cells, layout, run, heads + at * run->head.stride,
                           smaller(TILE, group_count - at), groups + at);
            for (int64_t at = 0; at < rows; at += TILE)
                make_keys(builder, cells, layout, run, bodies + at * run->body.stride, smaller(TILE, rows - at),
                          keys + at * words, words);
            groups += group_count;
            keys += rows * words;
        }
    }
}

/* Sorts the gathered keys where they are: each group goes to its slice in `spare`, and each slice comes back. */
INLINE void sort_slices(const Builder *builder, const Layout *layout, const Group *groups, int64_t group_count,
                        int64_t *starts, uint64_t *keys, uint64_t *restrict spare, int words) {
    Place place = layout->places[builder->slice_mode];
    memset(starts, 0, (layout->slices + 1) * sizeof *starts);
    for (int64_t i = 0; i < group_count; i++) starts[groups[i].slice + 1] += groups[i].length;
    for (uint32_t slice = 0; slice < layout->slices; slice++) starts[slice + 1] += starts[slice];
    const uint64_t *from = keys;
    for (const Group *group = groups; group < groups + group_count; from += group++->length * words) {
        uint64_t *to = spare + starts[group->slice] * words, slice = (uint64_t)group->slice << place.shift;
        starts[group->slice] += group->length;
        if (group->length * words == 1)
            *to = *from | slice;
        else
            for (int64_t i = 0; i < (int64_t)group->length * words; i++) to[i] = from[i] | (i % words ? 0 : slice);
    }
    for (int64_t slice = 0, start = 0; slice < layout->slices; start = starts[slice++])
        sort_keys(&layout->shape, bits_for(place.mask), spare + start * words, keys + start * words,
                  starts[slice] - start);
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

INLINE void write_values(Cells *cells, const double *values, int count, bool are_counts) {
    int old_type = cells->value_type, type = old_type;
    double total = 0, absolute = 0, squares = 0, largest = cells->largest;
    for (int i = 0; i < count; i++) {
        total += values[i];
        absolute += fabs(values[i]);
        squares += values[i] * values[i];
        largest = fabs(values[i]) > largest ? fabs(values[i]) : largest;
    }
    cells->total += total;
    cells->absolute += absolute;
    cells->squares += squares;
    cells->largest = largest;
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

/* Writes the indices of a tile's other modes, and adds to their margins. */
INLINE void write_others(Cells *cells, uint32_t (*rows)[TILE], double *const *margins, const double *magnitudes,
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
            for (int column = 0; column < others; column++) margins[column][rows[column][i]] += magnitudes[i];
}

INLINE void write_tile(const Builder *builder, Cells *cells, const Layout *layout, const uint64_t *keys,
                       const double *values, int count, int words) {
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
        for (int i = 0; i < count; i++)
            rows[i] = first + (keys[i * words + place.word] >> place.shift & place.mask);
    }
    const uint32_t *slices = all_rows[others];
    for (int i = 0, start = 0; start < count; start = i) {
        double sum = 0;
        for (; i < count && slices[i] == slices[start]; i++) sum += magnitudes[i];
        margins[others][slices[start]] += sum;
        cells->slice_lengths[slices[start]] += i - start;
    }
    switch (others) { /* constants let the compiler vectorise */
        case 2: write_others(cells, all_rows, margins, magnitudes, 2, count); break;
        case 3: write_others(cells, all_rows, margins, magnitudes, 3, count); break;
        default: write_others(cells, all_rows, margins, magnitudes, others, count);
    }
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

/* Returns the pages of the buckets before `end_bucket` to the system. */
static void release_buckets(const Builder *builder, int end_bucket) {
    uintptr_t page = sysconf(_SC_PAGESIZE);
    for (Run *run = builder->runs; run; run = run->next) {
        uint8_t *unread = bucket_heads(run, end_bucket);
        uintptr_t start = ((uintptr_t)run->records + page - 1) & -page, end = (uintptr_t)unread & -page;
        if (start < end && run->bytes >= MAPPED_BYTES) madvise((void *)start, end - start, MADV_DONTNEED);
    }
}

INLINE void write_batch(const Builder *builder, Cells *cells, const Layout *layout, int first, int end,
                        const Scratch *scratch, int64_t groups, int64_t rows, int words) {
    uint64_t *keys = scratch->keys.data;
    gather(builder, cells, layout, first, end, scratch->groups.data, keys, words);
    sort_slices(builder, layout, scratch->groups.data, groups, scratch->slice_starts.data, keys,
                keys + rows * words, words);
    sum_repeats(builder, cells, layout, keys, rows, words);
}

VECTORISED static Status write_cells(const Builder *builder, Cells *cells, Scratch *scratch) {
    int64_t starts[BUCKETS + 1] = {0}, group_starts[BUCKETS + 1] = {0}, released = 0;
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
        TRY(buffer_reserve(&scratch->keys, 2 * rows * words * sizeof(uint64_t), 0));
        TRY(buffer_reserve(&scratch->groups, groups * sizeof(Group), 0));
        TRY(buffer_reserve(&scratch->slice_starts, (layout.slices + 1) * sizeof(int64_t), 0));
        if (words == 1) /* the usual case, as a constant */
            write_batch(builder, cells, &layout, first, end, scratch, groups, rows, 1);
        else
            write_batch(builder, cells, &layout, first, end, scratch, groups, rows, words);
        if (starts[end] - released > builder->rows / RELEASES) {
            release_buckets(builder, end);
            released = starts[end];
        }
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
    buffer_free(&scratch.slice_starts);
    builder_free_runs(builder);
    return status;
}
