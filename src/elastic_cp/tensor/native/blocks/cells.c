/* From runs to a block's cells: gather some buckets as keys, sort them, sum the repeats, and write them out.
 */
#include <math.h>
#include <unistd.h>

#include "builder.h"
#include "radix.h"

enum { GROUP_ROWS = 1 << 15 /* small buckets are sorted together, up to this */, RELEASES = 16 };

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

/* Where a field lies in a key. */
typedef struct {
    int word, shift;
    uint64_t mask;
} Place;

/* A key is the slice, the other indices in order, and the value. No field straddles two words. */
typedef struct {
    KeyShape shape;
    Place places[MAX_FIELDS];
    uint64_t cell_masks[MAX_WORDS];
    int free_bits; /* in the last word */
    uint32_t first_slice;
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
    int64_t slices = cells->bucket_slices[end_bucket] - layout.first_slice;
    append_field(&layout, builder->slice_mode, bits_for(slices - 1), true, true);
    for (int mode = 0; mode < builder->modes; mode++)
        if (mode != builder->slice_mode)
            append_field(&layout, mode, bits_for(cells->sizes[mode] - 1), true, true);
    /* A sum of floats depends on their order, which must not be the order of arrival. */
    append_field(&layout, builder->modes, 8 * builder->value_type, builder->value_type >= FLOAT32, false);
    return layout;
}

/* Turns at most TILE records into keys. */
INLINE void make_keys(const Builder *builder, const Cells *cells, const Layout *layout, const Run *run,
                      const uint8_t *field, int64_t stride, int count, uint64_t *restrict keys, int words) {
    memset(keys, 0, count * words * sizeof *keys);
    for (int f = 0; f <= builder->modes; field += run->fields[f++].bytes) {
        uint64_t mask = low_bits(8 * run->fields[f].bytes), *word = keys + layout->places[f].word;
        int shift = layout->places[f].shift;
        if (f < builder->modes) {
            const uint32_t *rows = cells->rows_by_code[f];
            uint32_t first = f == builder->slice_mode ? layout->first_slice : 0;
            for (int i = 0; i < count; i++)
                word[i * words] |= (uint64_t)(rows[load(field + i * stride, 8) & mask] - first) << shift;
        } else {
            uint64_t values[TILE];
            for (int i = 0; i < count; i++) values[i] = load(field + i * stride, 8) & mask;
            widen_values(values, count, run->fields[f].bytes, builder->value_type);
            for (int i = 0; i < count; i++) word[i * words] |= values[i] << shift;
        }
    }
}

INLINE void gather(const Builder *builder, const Cells *cells, const Layout *layout, int bucket,
                   uint64_t *keys, int words) {
    for (const Run *run = builder->runs; run; run = run->next) {
        int64_t stride = record_bytes(run->fields, builder->modes + 1);
        int64_t rows = run->starts[bucket + 1] - run->starts[bucket];
        if (run->next) {
            int64_t next_stride = record_bytes(run->next->fields, builder->modes + 1);
            const uint8_t *next = bucket_records(run->next, bucket, next_stride);
            for (int64_t at = 0; at < smaller(rows * stride, 2048); at += 64) __builtin_prefetch(next + at);
        }
        for (int64_t start = 0; start < rows; start += TILE) {
            int count = smaller(TILE, rows - start);
            const uint8_t *records = bucket_records(run, bucket, stride) + start * stride;
            make_keys(builder, cells, layout, run, records, stride, count, keys, words);
            keys += count * words;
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

INLINE void write_tile(const Builder *builder, Cells *cells, const Layout *layout, const uint64_t *keys,
                       const double *values, int count, int words) {
    int others = builder->modes - 1, column = 0;
    for (int mode = 0; mode < builder->modes; mode++) {
        Place place = layout->places[mode];
        uint32_t rows[TILE], first = mode == builder->slice_mode ? layout->first_slice : 0;
        for (int i = 0; i < count; i++)
            rows[i] = first + (keys[i * words + place.word] >> place.shift & place.mask);
        double *margins = cells->margins[mode];
        if (mode == builder->slice_mode) {
            for (int i = 0, start = 0; start < count; start = i) {
                double sum = 0;
                for (; i < count && rows[i] == rows[start]; i++) sum += fabs(values[i]);
                margins[rows[start]] += sum;
                cells->slice_lengths[rows[start]] += i - start;
            }
            continue;
        }
        for (int i = 0; i < count; i++) margins[rows[i]] += fabs(values[i]);
        int64_t at = cells->count * others + column++;
        uint16_t *narrow = (uint16_t *)cells->indices;
        uint32_t *wide = (uint32_t *)cells->indices;
        if (cells->index_bytes == 2)
            for (int i = 0; i < count; i++) narrow[at + i * others] = rows[i];
        else
            for (int i = 0; i < count; i++) wide[at + i * others] = rows[i];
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
        uint8_t *unread = bucket_records(run, end_bucket, record_bytes(run->fields, builder->modes + 1));
        uintptr_t start = ((uintptr_t)run->records + page - 1) & -page, end = (uintptr_t)unread & -page;
        if (start < end && run->bytes >= MAPPED_BYTES) madvise((void *)start, end - start, MADV_DONTNEED);
    }
}

VECTORISED static Status write_cells(const Builder *builder, Cells *cells, Buffer *scratch) {
    int64_t starts[BUCKETS + 1] = {0}, released = 0;
    for (const Run *run = builder->runs; run; run = run->next)
        for (int bucket = 0; bucket <= BUCKETS; bucket++) starts[bucket] += run->starts[bucket];

    for (int first = 0, end; first < BUCKETS; first = end) {
        for (end = first + 1; end < BUCKETS && starts[end + 1] - starts[first] <= GROUP_ROWS;) end++;
        int64_t rows = starts[end] - starts[first];
        if (!rows) continue;
        Layout layout = lay_out(builder, cells, first, end);
        int words = layout.shape.words;
        TRY(buffer_reserve(scratch, 2 * rows * words * sizeof(uint64_t), 0));
        uint64_t *keys = scratch->data;
        for (int bucket = first; bucket < end; bucket++) {
            uint64_t *to = keys + (starts[bucket] - starts[first]) * words;
            if (words == 1)
                gather(builder, cells, &layout, bucket, to, 1); /* the usual case, as a constant */
            else
                gather(builder, cells, &layout, bucket, to, words);
        }
        if (starts[end] - released > builder->rows / RELEASES) {
            release_buckets(builder, end);
            released = starts[end];
        }
        keys = sort_keys(&layout.shape, keys, keys + rows * words, rows);
        if (words == 1)
            sum_repeats(builder, cells, &layout, keys, rows, 1);
        else
            sum_repeats(builder, cells, &layout, keys, rows, words);
    }
    return OK;
}

/* Empties the builder, which can then only be closed. */
Status builder_sort(Builder *builder, Cells *cells) {
    TRY(builder_seal(builder));
    Buffer scratch = {0};
    cells->value_type = UINT8;
    Status status = write_cells(builder, cells, &scratch);
    buffer_free(&scratch);
    builder_free_runs(builder);
    return status;
}
