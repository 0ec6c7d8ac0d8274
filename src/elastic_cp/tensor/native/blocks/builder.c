/* From chunks to runs. */
#include "builder.h"

typedef struct {
    int64_t rows;
    const uint8_t *records;
    int64_t record_bytes;
    const uint8_t *texts;
    int64_t text_bytes;
} Chunk;

static void free_intake(Builder *builder) {
    for (int mode = 0; mode < builder->modes; mode++) {
        table_close(&builder->tables[mode]);
        buffer_free(&builder->chunk_codes[mode]);
    }
    buffer_free(&builder->chunk_buckets);
    release(builder->pending, sizeof(Pending));
    builder->pending = NULL;
}

void builder_free_runs(Builder *builder) {
    while (builder->runs) {
        Run *run = builder->runs;
        builder->runs = run->next;
        release(run, run->bytes);
    }
}

Status builder_close(Builder *builder) {
    if (!builder) return OK;
    free_intake(builder);
    builder_free_runs(builder);
    free(builder);
    return OK;
}

/* The caller closes the builder also if this fails. */
Status builder_open(Builder **opened, int64_t modes, int64_t slice_mode, const bool *is_text) {
    if (modes > MAX_MODES) return MALFORMED;
    Builder *builder = *opened = malloc(sizeof(Builder));
    if (!builder) return NO_MEMORY;
    *builder = (Builder){.modes = modes, .slice_mode = slice_mode, .value_type = UINT8};
    for (int mode = 0; mode < modes; mode++) TRY(table_open(&builder->tables[mode], is_text[mode]));
    builder->pending = allocate(sizeof(Pending), WRITTEN_IN_PART);
    return builder->pending ? OK : NO_MEMORY;
}

static Status flush_pending(Builder *builder) {
    Pending *pending = builder->pending;
    int64_t rows = builder->pending_rows;
    int modes = builder->modes;
    if (!rows) return OK;

    Column columns[MAX_FIELDS];
    Field fields[MAX_FIELDS] = {0};
    for (int mode = 0; mode < modes; mode++) {
        columns[mode] = (Column){pending->codes[mode], sizeof(uint32_t)};
        fields[mode].bytes = (bits_for(builder->tables[mode].count - 1) + 7) / 8;
    }
    columns[modes] = (Column){pending->values, sizeof(uint64_t)};
    fields[modes].bytes = builder->value_type;
    int64_t stride = record_bytes(fields, modes + 1);

    size_t bytes = sizeof(Run) + rows * stride + BUCKETS * PADDING;
    Run *run = allocate(bytes, WRITTEN_WHOLE);
    if (!run) return NO_MEMORY;
    *run = (Run){.next = builder->runs, .bytes = bytes, .records = (uint8_t *)(run + 1)};
    memcpy(run->fields, fields, sizeof fields);
    builder->runs = run;

    uint8_t *cursors[BUCKETS];
    for (int64_t i = 0; i < rows; i++) run->starts[pending->buckets[i] + 1]++;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
        run->starts[bucket + 1] += run->starts[bucket];
        cursors[bucket] = bucket_records(run, bucket, stride);
    }
    builder->pending_rows = 0;
    return records_scatter(columns, fields, modes + 1, rows, pending->buckets, cursors);
}

Status builder_seal(Builder *builder) {
    TRY(flush_pending(builder));
    free_intake(builder);
    return OK;
}

/* Reads a chunk's list of labels for one mode from `*cursor`, and finds their codes. */
static Status add_listed(Builder *builder, int mode, const uint8_t **cursor, const uint8_t *end,
                         int64_t *listed) {
    const uint8_t *at = *cursor;
    if (end - at < 4) return MALFORMED;
    int64_t total = *listed = load(at, 4);
    at += 4;
    if (total > end - at) return MALFORMED;
    TRY(buffer_reserve(&builder->chunk_codes[mode], total * sizeof(uint32_t), 0));
    if (mode == builder->slice_mode)
        TRY(buffer_reserve(&builder->chunk_buckets, total * sizeof(uint16_t), 0));
    uint32_t *codes = builder->chunk_codes[mode].data;
    uint16_t *buckets = builder->chunk_buckets.data;

    for (int64_t start = 0; start < total; start += TILE) {
        int count = smaller(TILE, total - start);
        Text texts[TILE];
        uint64_t hashes[TILE];
        for (int i = 0; i < count; i++) {
            if (at == end) return MALFORMED;
            int64_t length = *at++;
            if (length == UINT8_MAX) {
                if (end - at < 4) return MALFORMED;
                length = load(at, 4);
                at += 4;
            }
            if (length > end - at) return MALFORMED;
            texts[i] = (Text){at, length};
            at += length;
        }
        TRY(table_add_texts(&builder->tables[mode], texts, count, hashes, codes + start));
        if (mode == builder->slice_mode)
            for (int i = 0; i < count; i++) buckets[start + i] = hashes[i] >> (64 - BUCKET_BITS);
    }
    *cursor = at;
    return OK;
}

/* Turns one field of a tile into codes, after the pending rows. */
INLINE Status add_labels(Builder *builder, int mode, const uint64_t *labels, int count, int64_t listed) {
    uint32_t *codes = builder->pending->codes[mode] + builder->pending_rows;
    uint32_t *buckets = builder->pending->buckets + builder->pending_rows;
    bool is_slice_mode = mode == builder->slice_mode;
    if (!builder->tables[mode].is_text) {
        if (is_slice_mode)
            for (int i = 0; i < count; i++) buckets[i] = hash_integer(labels[i]) >> (64 - BUCKET_BITS);
        return table_add_integers(&builder->tables[mode], (const int64_t *)labels, count, codes);
    }
    const uint32_t *listed_codes = builder->chunk_codes[mode].data;
    const uint16_t *listed_buckets = builder->chunk_buckets.data;
    for (int i = 0; i < count; i++) {
        if (labels[i] >= (uint64_t)listed) return MALFORMED;
        codes[i] = listed_codes[labels[i]];
        if (is_slice_mode) buckets[i] = listed_buckets[labels[i]];
    }
    return OK;
}

/* Makes a tile pending, but for its zeros, whose labels are known by now. */
INLINE void add_values(Builder *builder, uint64_t *values, int count, int type) {
    Pending *pending = builder->pending;
    int64_t first = builder->pending_rows, kept = first;
    widen_values(values, count, type, builder->value_type);
    uint64_t magnitude = low_bits(8 * builder->value_type - (builder->value_type >= FLOAT32));
    int zeros = 0;
    for (int i = 0; i < count; i++) zeros += !(values[i] & magnitude);
    if (!zeros) {
        memcpy(pending->values + first, values, count * sizeof *values);
        kept += count;
    }
    for (int i = 0; zeros && i < count; i++) {
        if (!(values[i] & magnitude)) continue;
        if (kept != first + i) {
            for (int m = 0; m < builder->modes; m++) pending->codes[m][kept] = pending->codes[m][first + i];
            pending->buckets[kept] = pending->buckets[first + i];
        }
        pending->values[kept++] = values[i];
    }
    builder->rows += kept - first;
    builder->pending_rows = kept;
}

VECTORISED static Status add_chunk(Builder *builder, const Chunk *chunk, const Field *fields) {
    int modes = builder->modes;
    for (int f = 0; f <= modes; f++)
        if (fields[f].bytes < 1 || fields[f].bytes > 8) return MALFORMED;
    int64_t stride = record_bytes(fields, modes + 1);
    int type = fields[modes].bytes;
    if (type & (type - 1) || chunk->rows < 0 || chunk->rows > chunk->record_bytes) return MALFORMED;
    if (chunk->record_bytes != chunk->rows * stride + PADDING) return MALFORMED;

    if (type > builder->value_type) {
        widen_values(builder->pending->values, builder->pending_rows, builder->value_type, type);
        builder->value_type = type;
    }
    int64_t listed[MAX_MODES] = {0};
    const uint8_t *texts = chunk->texts;
    for (int mode = 0; mode < modes; mode++)
        if (builder->tables[mode].is_text)
            TRY(add_listed(builder, mode, &texts, chunk->texts + chunk->text_bytes, &listed[mode]));

    for (int64_t start = 0; start < chunk->rows; start += TILE) {
        int count = smaller(TILE, chunk->rows - start);
        if (builder->pending_rows + count > RUN_ROWS) TRY(flush_pending(builder));
        const uint8_t *field = chunk->records + start * stride;
        for (int f = 0; f <= modes; field += fields[f++].bytes) {
            uint64_t numbers[TILE], mask = low_bits(8 * fields[f].bytes), base = fields[f].base;
            for (int i = 0; i < count; i++) numbers[i] = (load(field + i * stride, 8) & mask) + base;
            if (f < modes)
                TRY(add_labels(builder, f, numbers, count, listed[f]));
            else
                add_values(builder, numbers, count, type);
        }
    }
    return OK;
}

/* `fields` has each chunk's, one after another. */
Status builder_add(Builder *builder, const Chunk *chunks, const Field *fields, int64_t count) {
    for (int64_t i = 0; i < count; i++)
        TRY(add_chunk(builder, &chunks[i], fields + i * (builder->modes + 1)));
    return OK;
}

/* The rows that are not zero, and each mode's number of labels and bytes of text. */
Status builder_sizes(const Builder *builder, int64_t *rows, int64_t *labels, int64_t *text_bytes) {
    *rows = builder->rows;
    for (int mode = 0; mode < builder->modes; mode++) {
        const Table *table = &builder->tables[mode];
        labels[mode] = table->count;
        text_bytes[mode] = table->is_text ? ((const int64_t *)table->values.data)[table->count] : 0;
    }
    return OK;
}

/* Copies a mode's labels, in the order of their codes. */
Status builder_labels(const Builder *builder, int64_t mode, int64_t *values, uint8_t *text) {
    const Table *table = &builder->tables[mode];
    memcpy(values, table->values.data, (table->count + table->is_text) * sizeof(int64_t));
    if (table->is_text) memcpy(text, table->text.data, values[table->count]);
    return OK;
}
