/* From chunks to runs. */
#include "builder.h"

typedef struct {
    int64_t groups, rows, is_squeezed;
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
    buffer_free(&builder->expanded);
    buffer_free(&builder->pending.slices);
    buffer_free(&builder->pending.lengths);
    buffer_free(&builder->pending.buckets);
    buffer_free(&builder->pending.bodies);
}

void builder_free_stage(Builder *builder, int stage) {
    for (Slab *slab; (slab = builder->slabs[stage]); release(slab, slab->bytes))
        builder->slabs[stage] = slab->next;
}

void builder_free_runs(Builder *builder) {
    for (int stage = 0; stage < STAGES; stage++) builder_free_stage(builder, stage);
    for (Run *run; (run = builder->runs); free(run)) builder->runs = run->next;
}

/* Each slab is at least twice as large as the last, so that a small block gets no huge pages. */
static Status take_room(Slab **slabs, size_t bytes, uint8_t **room) {
    Slab *slab = *slabs;
    if (!slab || slab->used + bytes > slab->bytes) {
        size_t size = (size_t)1 << bits_for((bytes + sizeof(Slab)) | (slab ? slab->bytes : 0));
        if (!(slab = allocate(size))) return NO_MEMORY;
        *slab = (Slab){*slabs, size, sizeof(Slab)};
        *slabs = slab;
    }
    *room = (uint8_t *)slab + slab->used;
    slab->used += bytes;
    return OK;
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
    builder->pending.body = packing_of(builder->pending.fields, modes);
    return OK;
}

static Status flush_pending(Builder *builder) {
    Pending *pending = &builder->pending;
    const uint32_t *lengths = pending->lengths.data, *buckets = pending->buckets.data;
    int64_t groups = pending->groups;
    if (!groups) return OK;

    uint32_t length_bits = 0;
    for (int64_t i = 0; i < groups; i++) length_bits |= lengths[i] - 1;
    Field fields[HEAD_FIELDS] = {[SLICE] = {0, bits_for(builder->tables[builder->slice_mode].count - 1)},
                                 [LENGTH] = {1, bits_for(length_bits)}};
    Run *run = malloc(sizeof(Run));
    if (!run) return NO_MEMORY;
    *run = (Run){builder->runs, {0}, packing_of(fields, HEAD_FIELDS), pending->body, builder->value_type};
    builder->runs = run;

    Cursor cursors[BUCKETS];
    for (int64_t i = 0; i < groups; i++) {
        run->starts[buckets[i] + 1].group++;
        run->starts[buckets[i] + 1].row += lengths[i];
    }
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
        run->starts[bucket + 1].group += run->starts[bucket].group;
        run->starts[bucket + 1].row += run->starts[bucket].row;
    }
    for (int stage = 0; stage < STAGES; stage++) {
        size_t bytes = bytes_between(run, stage * STAGE_BUCKETS, (stage + 1) * STAGE_BUCKETS);
        TRY(take_room(&builder->slabs[stage], bytes, &run->records[stage]));
    }
    for (int bucket = 0; bucket < BUCKETS; bucket++)
        cursors[bucket] = (Cursor){bucket_heads(run, bucket), bucket_bodies(run, bucket)};
    builder->rows += pending->rows;
    pending->groups = pending->rows = 0;
    return records_scatter(fields, groups, pending->slices.data, lengths, buckets, pending->bodies.data,
                           pending->body.stride, cursors);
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

/* Finds the codes of a tile of one mode's labels. `listed` is how many the chunk lists, for a text mode. */
INLINE Status find_codes(Builder *builder, int mode, const uint64_t *labels, int count, int64_t listed,
                         uint32_t *restrict codes) {
    if (!builder->tables[mode].is_text)
        return table_add_integers(&builder->tables[mode], (const int64_t *)labels, count, codes);
    const uint32_t *listed_codes = builder->chunk_codes[mode].data;
    for (int i = 0; i < count; i++) {
        if (labels[i] >= (uint64_t)listed) return MALFORMED;
        codes[i] = listed_codes[labels[i]];
    }
    return OK;
}

INLINE Status add_heads(Builder *builder, const Chunk *chunk, const Packing *head, int64_t listed) {
    Pending *pending = &builder->pending;
    int64_t had = pending->groups, room = had + chunk->groups, rows = 0;
    TRY(buffer_reserve(&pending->slices, room * sizeof(int64_t), had * sizeof(int64_t)));
    TRY(buffer_reserve(&pending->lengths, room * sizeof(uint32_t), had * sizeof(uint32_t)));
    TRY(buffer_reserve(&pending->buckets, room * sizeof(uint32_t), had * sizeof(uint32_t)));
    Place slice = head->places[SLICE], length = head->places[LENGTH];
    for (int64_t start = 0; start < chunk->groups; start += TILE) {
        int count = smaller(TILE, chunk->groups - start);
        int64_t *slices = (int64_t *)pending->slices.data + had + start;
        uint32_t *lengths = (uint32_t *)pending->lengths.data + had + start, codes[TILE], shortest = 1;
        uint32_t *buckets = (uint32_t *)pending->buckets.data + had + start;
        uint64_t labels[TILE];
        Words words;
        load_words(head, chunk->records + start * head->stride, count, words);
        for (int i = 0; i < count; i++) labels[i] = get_field(slice, words, i);
        for (int i = 0; i < count; i++) {
            rows += lengths[i] = get_field(length, words, i);
            shortest = lengths[i] < shortest ? lengths[i] : shortest;
        }
        if (!shortest) return MALFORMED;
        TRY(find_codes(builder, builder->slice_mode, labels, count, listed, codes));
        for (int i = 0; i < count; i++) slices[i] = codes[i];
        if (builder->tables[builder->slice_mode].is_text)
            for (int i = 0; i < count; i++) buckets[i] = ((uint16_t *)builder->chunk_buckets.data)[labels[i]];
        else
            for (int i = 0; i < count; i++) buckets[i] = hash_integer(labels[i]) >> (64 - BUCKET_BITS);
    }
    return rows == chunk->rows ? OK : MALFORMED;
}

/* Packs the first `rows` pending bodies again, with wider fields. It happens a few dozen times in all. */
static Status widen_pending(Builder *builder, const Field *fields, int64_t rows, int64_t room) {
    Pending *pending = &builder->pending;
    int value_field = builder->modes - 1, type = type_with(fields[value_field].bits);
    Packing old = pending->body, new = packing_of(fields, builder->modes);
    Buffer bodies = {0};
    TRY(buffer_reserve(&bodies, room * new.stride + PADDING, 0));
    for (int64_t start = 0; start < rows; start += TILE) {
        int count = smaller(TILE, rows - start);
        Words from, to;
        load_words(&old, (uint8_t *)pending->bodies.data + start * old.stride, count, from);
        clear_words(&new, count, to);
        for (int f = 0; f <= value_field; f++) {
            uint64_t numbers[TILE];
            for (int i = 0; i < count; i++) numbers[i] = get_field(old.places[f], from, i);
            if (f == value_field) widen_values(numbers, count, builder->value_type, type);
            for (int i = 0; i < count; i++) put_field(new.places[f], to, i, numbers[i]);
        }
        store_words(&new, to, count, (uint8_t *)bodies.data + start * new.stride);
    }
    buffer_free(&pending->bodies);
    pending->bodies = bodies;
    pending->body = new;
    memcpy(pending->fields, fields, sizeof pending->fields);
    builder->value_type = type;
    return OK;
}

INLINE uint64_t magnitude_bits(int type) { return low_bits(8 * type - (type >= FLOAT32)); }

INLINE Status add_bodies(Builder *builder, const uint8_t *records, int64_t rows, const Packing *body,
                         int value_bits, const int64_t *listed, bool *has_zeros) {
    Pending *pending = &builder->pending;
    int value_field = builder->modes - 1;
    int64_t had = pending->rows, stride = pending->body.stride;
    TRY(buffer_reserve(&pending->bodies, (had + rows) * stride + PADDING, had * stride));
    Field fields[MAX_FIELDS];
    memcpy(fields, pending->fields, sizeof fields);
    if (value_bits > fields[value_field].bits) fields[value_field].bits = value_bits;

    for (int64_t start = 0; start < rows; start += TILE) {
        int count = smaller(TILE, rows - start), zeros = 0;
        uint32_t codes[MAX_MODES][TILE];
        uint64_t numbers[TILE];
        Words words;
        load_words(body, records + start * body->stride, count, words);
        for (int f = 0; f <= value_field; f++) {
            int mode = f + (f >= builder->slice_mode);
            Place place = body->places[f];
            for (int i = 0; i < count; i++) numbers[i] = get_field(place, words, i);
            if (f == value_field) break;
            TRY(find_codes(builder, mode, numbers, count, listed[mode], codes[f]));
            fields[f].bits = bits_for(builder->tables[mode].count - 1);
        }
        if (memcmp(fields, pending->fields, sizeof fields))
            TRY(widen_pending(builder, fields, had + start, had + rows));
        widen_values(numbers, count, type_with(value_bits), builder->value_type);
        uint64_t magnitude = magnitude_bits(builder->value_type);
        for (int i = 0; i < count; i++) zeros += !(numbers[i] & magnitude);
        *has_zeros |= zeros > 0;

        clear_words(&pending->body, count, words);
        for (int f = 0; f <= value_field; f++) {
            Place place = pending->body.places[f];
            if (f < value_field)
                for (int i = 0; i < count; i++) put_field(place, words, i, codes[f][i]);
            else
                for (int i = 0; i < count; i++) put_field(place, words, i, numbers[i]);
        }
        uint8_t *to = (uint8_t *)pending->bodies.data + (had + start) * pending->body.stride;
        store_words(&pending->body, words, count, to);
    }
    return OK;
}

/* Counts the groups after the pending ones as pending, but for their zeros, whose labels are known by now. */
static void keep_nonzeros(Builder *builder, int64_t groups) {
    Pending *pending = &builder->pending;
    Place value = pending->body.places[builder->modes - 1];
    uint64_t magnitude = magnitude_bits(builder->value_type) & value.mask;
    int64_t *slices = pending->slices.data, stride = pending->body.stride, end = pending->groups + groups;
    uint32_t *lengths = pending->lengths.data, *buckets = pending->buckets.data;
    uint8_t *bodies = pending->bodies.data, *body = bodies + pending->rows * stride;
    for (int64_t group = pending->groups; group < end; group++) {
        int64_t first = pending->rows;
        for (uint32_t i = 0; i < lengths[group]; i++, body += stride)
            if (load(body + pending->body.offsets[value.word], 8) >> value.shift & magnitude)
                memmove(bodies + pending->rows++ * stride, body, stride);
        if (pending->rows == first) continue;
        slices[pending->groups] = slices[group];
        buckets[pending->groups] = buckets[group];
        lengths[pending->groups++] = pending->rows - first;
    }
}

VECTORISED static Status add_chunk(Builder *builder, Chunk *chunk, const Field *fields) {
    int modes = builder->modes;
    for (int f = 0; f < HEAD_FIELDS + modes; f++)
        if (fields[f].bits < 0 || fields[f].bits > 64) return MALFORMED;
    int value_bits = fields[HEAD_FIELDS + modes - 1].bits;
    if (!value_bits || (value_bits > 16 && value_bits != 32 && value_bits != 64)) return MALFORMED;
    if (chunk->groups < 0 || chunk->groups > chunk->rows || chunk->rows > INT32_MAX) return MALFORMED;
    Packing head = packing_of(fields, HEAD_FIELDS), body = packing_of(fields + HEAD_FIELDS, modes);
    int64_t head_bytes = chunk->groups * head.stride + PADDING;
    int64_t bytes = head_bytes + chunk->rows * body.stride + PADDING;
    if (chunk->is_squeezed) {
        TRY(buffer_reserve(&builder->expanded, bytes, 0));
        TRY(records_expand(fields, (int64_t[]){HEAD_FIELDS, modes}, 2, (int64_t[]){chunk->groups, chunk->rows},
                           chunk->records, chunk->record_bytes, builder->expanded.data));
        chunk->records = builder->expanded.data;
    } else if (chunk->record_bytes != bytes) {
        return MALFORMED;
    }

    int64_t listed[MAX_MODES] = {0};
    const uint8_t *texts = chunk->texts;
    for (int mode = 0; mode < modes; mode++)
        if (builder->tables[mode].is_text)
            TRY(add_listed(builder, mode, &texts, chunk->texts + chunk->text_bytes, &listed[mode]));

    Pending *pending = &builder->pending;
    bool has_zeros = false;
    TRY(add_heads(builder, chunk, &head, listed[builder->slice_mode]));
    TRY(add_bodies(builder, chunk->records + head_bytes, chunk->rows, &body, value_bits, listed, &has_zeros));
    if (has_zeros) {
        keep_nonzeros(builder, chunk->groups);
    } else {
        pending->groups += chunk->groups;
        pending->rows += chunk->rows;
    }
    return pending->groups >= RUN_GROUPS || pending->rows >= RUN_ROWS ? flush_pending(builder) : OK;
}

/* `fields` has each chunk's, one after another. */
Status builder_add(Builder *builder, Chunk *chunks, const Field *fields, int64_t count) {
    for (int64_t i = 0; i < count; i++)
        TRY(add_chunk(builder, &chunks[i], fields + i * (HEAD_FIELDS + builder->modes)));
    return OK;
}

/* The rows that are not zero, and each mode's number of labels and bytes of text. */
Status builder_sizes(const Builder *builder, int64_t *rows, int64_t *labels, int64_t *text_bytes) {
    *rows = builder->rows + builder->pending.rows;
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
