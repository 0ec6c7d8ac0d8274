/* From chunks to runs. */
#include "lanes.h"

#include "unread.h"

enum { RUN_ROWS = 1 << 18, RUN_SEGMENTS = 1 << 10, LARGEST_SLAB = 16 << 20 };

typedef struct {
    SegmentHeader header;
    Ranges ranges[LISTS];
    const uint8_t *records;
    int64_t expanded_at; /* in EXPANDED, if it is squeezed */
    struct {
        TextList list;
        int64_t first; /* of the listed labels' codes, in CODES */
    } texts[HEAD_FIELDS + MAX_FIELDS];
} Segment;

/* The segments that will make one run. */
typedef struct {
    bool are_single;
    int64_t segments, codes, counts[LISTS];
    Ranges ranges[LISTS];
} Pending;

static const Range NO_CODES = {INT64_MAX, 0};

Status lanes_close(Lanes **opened) {
    Lanes *lanes = *opened;
    if (!lanes) return OK;
    for (int f = 0; f < lanes->fields; f++) table_close(&lanes->coders[f].table);
    for (int i = 0; i < BUFFERS; i++) buffer_free(&lanes->buffers[i]);
    for (Slab *slab; (slab = lanes->slabs); release(slab, slab->bytes)) lanes->slabs = slab->next;
    free(lanes);
    *opened = NULL;
    return OK;
}

static Status learn(Coder *coder, const Labels *vocabulary) {
    for (; coder->known < vocabulary->count; coder->known++) {
        Text text = text_at(vocabulary, coder->known);
        uint64_t hash;
        uint32_t code;
        TRY(table_add_texts(&coder->table, &text, 1, &hash, &code));
        if (code != coder->known) return MALFORMED;
    }
    return OK;
}

/* `vocabularies` has one for each field of TEXTS. The caller closes the lanes also if this fails. */
Status lanes_open(Lanes **opened, int64_t fields, const int64_t *codings, const Labels *const *vocabularies,
                  uint64_t vocabulary, int64_t bucket_bits, int64_t hash_ranges, int64_t has_text_ids,
                  int64_t orders_labels) {
    if (fields > HEAD_FIELDS + MAX_FIELDS) return MALFORMED;
    Lanes *lanes = *opened = calloc(1, sizeof(Lanes));
    if (!lanes) return NO_MEMORY;
    *lanes = (Lanes){fields, bucket_bits, hash_ranges, has_text_ids, orders_labels, vocabulary};
    for (int f = 0; f < fields; f++) {
        Coder *coder = &lanes->coders[f];
        coder->used = NO_CODES;
        if ((coder->coding = codings[f]) != PLAIN) TRY(table_open(&coder->table, codings[f] == TEXTS));
        if (codings[f] == TEXTS) TRY(learn(coder, vocabularies[f]));
    }
    return OK;
}

/* Forgets the rows, but not the codes. */
Status lanes_empty(Lanes *lanes) {
    for (Slab *slab = lanes->slabs; slab; slab = slab->next) slab->used = sizeof(Slab);
    memset(lanes->ranges, 0, sizeof lanes->ranges);
    for (int f = 0; f < lanes->fields; f++) lanes->coders[f].used = NO_CODES;
    lanes->runs = NULL;
    lanes->bytes = lanes->longest = 0;
    return OK;
}

/* In empty lanes, forgets the codes of a field of TEXTS, except those of its vocabulary. */
Status lanes_forget_texts(Lanes *lanes, int64_t field, const Labels *vocabulary) {
    Coder *coder = &lanes->coders[field];
    table_close(&coder->table);
    coder->known = 0;
    TRY(table_open(&coder->table, true));
    return learn(coder, vocabulary);
}

/* Slabs grow with the lanes, so that a small block gets no huge pages. */
static Status find_room(Lanes *lanes, size_t bytes, Slab **found) {
    bytes = (bytes + 7) & -8;
    Slab *slab = lanes->slabs;
    while (slab && slab->used + bytes > slab->bytes) slab = slab->next;
    if (!slab) {
        size_t size = larger(bytes + sizeof(Slab), smaller(2 * lanes->bytes, LARGEST_SLAB));
        if (!(slab = allocate(size))) return NO_MEMORY;
        *slab = (Slab){lanes->slabs, size, sizeof(Slab)};
        lanes->slabs = slab;
    }
    *found = slab;
    return OK;
}

static void *room_in(Slab *slab) { return (uint8_t *)slab + slab->used; }

static void take_room(Lanes *lanes, Slab *slab, size_t bytes) {
    slab->used += bytes = (bytes + 7) & -8;
    lanes->bytes += bytes;
}

/* `number` is 0. */
static Status read_number(Unread *unread, int64_t *number) {
    uint8_t bytes;
    TRY(read_bytes(unread, &bytes, 1));
    return bytes > sizeof *number ? MALFORMED : read_bytes(unread, number, bytes);
}

/* Finds the codes of a list's labels. */
static Status read_texts(Unread *unread, Table *table, int64_t listed, uint32_t *codes) {
    for (int64_t start = 0; start < listed; start += STRIP) {
        int count = smaller(STRIP, listed - start);
        Text texts[STRIP];
        uint64_t hashes[STRIP];
        for (int i = 0; i < count; i++) {
            uint32_t length = 0;
            TRY(read_bytes(unread, &length, 1));
            if (length == UINT8_MAX) TRY(read_bytes(unread, &length, 4));
            texts[i] = (Text){unread->at, length};
            TRY(read_bytes(unread, NULL, length));
        }
        TRY(table_add_texts(table, texts, count, hashes, codes + start));
    }
    return OK;
}

static Status read_segment(Lanes *lanes, SegmentHeader header, Unread *unread, Pending *pending) {
    Buffer *segments = &lanes->buffers[SEGMENTS + header.are_single], *codes = &lanes->buffers[CODES + header.are_single];
    TRY(buffer_reserve(segments, (pending->segments + 1) * sizeof(Segment), pending->segments * sizeof(Segment)));
    Segment *segment = memset((Segment *)segments->data + pending->segments++, 0, sizeof(Segment));
    segment->header = header;
    if (header.are_single && header.groups != header.rows) return MALFORMED;
    if (!header.groups || header.groups > header.rows || header.rows > INT32_MAX) return MALFORMED;
    if (__builtin_popcount(header.value_type) != 1 || header.value_type > FLOAT64) return MALFORMED;
    if (header.vocabulary && header.vocabulary != lanes->vocabulary) return MALFORMED;
    segment->ranges[HEADS].value_type = UINT8;
    segment->ranges[BODIES].value_type = header.value_type;
    for (int f = 0; f < lanes->fields; f++) {
        Ranges *ranges = &segment->ranges[f >= HEAD_FIELDS];
        Range *range = &ranges->of[ranges->count++];
        if (!(header.ranged >> f & 1)) continue;
        TRY(read_number(unread, &range->least));
        TRY(read_number(unread, &range->greatest));
    }
    segment->records = unread->at;
    TRY(read_bytes(unread, NULL, header.record_bytes));
    for (int f = 0; f < lanes->fields; f++) {
        Coder *coder = &lanes->coders[f];
        if (coder->coding != TEXTS) continue;
        TextList *list = &segment->texts[f].list;
        TRY(read_bytes(unread, list, sizeof *list));
        if (list->known > coder->known || list->listed > unread->end - unread->at) return MALFORMED;
        int64_t first = segment->texts[f].first = pending->codes;
        TRY(buffer_reserve(codes, (pending->codes += list->listed) * sizeof(uint32_t), first * sizeof(uint32_t)));
        TRY(read_texts(unread, &coder->table, list->listed, (uint32_t *)codes->data + first));
    }
    pending->counts[HEADS] += header.groups;
    pending->counts[BODIES] += header.rows;
    for (int list = 0; list < LISTS; list++) include_ranges(&pending->ranges[list], &segment->ranges[list]);
    return OK;
}

/* Replaces a strip of one field's labels by the block's codes. */
INLINE Status recode(Lanes *lanes, const Segment *segment, int field, uint64_t *restrict numbers, int count) {
    if (lanes->coders[field].coding == INTEGERS) {
        uint32_t codes[STRIP];
        uint64_t differs = 0; /* Rows in the order of time share their quarter of an hour. */
        for (int i = 0; i < count; i++) differs |= numbers[i] ^ numbers[0];
        TRY(table_add_integers(&lanes->coders[field].table, (const int64_t *)numbers, differs ? count : 1, codes));
        uint32_t least = codes[0], greatest = codes[0];
        for (int i = 0; differs && i < count; i++)
            least = codes[i] < least ? codes[i] : least, greatest = codes[i] > greatest ? codes[i] : greatest;
        Range *used = &lanes->coders[field].used;
        *used = (Range){smaller(used->least, least), larger(used->greatest, greatest)};
        if (differs)
            for (int i = 0; i < count; i++) numbers[i] = codes[i];
        else
            for (int i = 0; i < count; i++) numbers[i] = codes[0];
    } else if (lanes->coders[field].coding == TEXTS) {
        uint64_t known = segment->texts[field].list.known, signs = 0;
        const uint32_t *codes = lanes->buffers[CODES + segment->header.are_single].data;
        for (int i = 0; i < count; i++) signs |= numbers[i] | (known - 1 - numbers[i]);
        for (int i = 0; signs >> 63 && i < count; i++) { /* Some label is not in the vocabulary. */
            if (numbers[i] < known) continue;
            if (numbers[i] - known >= segment->texts[field].list.listed) return MALFORMED;
            numbers[i] = codes[segment->texts[field].first + numbers[i] - known];
        }
    }
    return OK;
}

/* A segment's records, as they are when not squeezed. */
typedef struct {
    Packing packings[LISTS];
    const uint8_t *of[LISTS];
    uint64_t bytes;
} Records;

static Records records_of(const Lanes *lanes, const Segment *segment) {
    Records records;
    find_packings(segment->ranges, segment->header.are_single, records.packings);
    uint64_t head_bytes = segment->header.groups * records.packings[HEADS].stride + PADDING;
    const uint8_t *expanded = lanes->buffers[EXPANDED].data;
    records.of[HEADS] = segment->header.is_squeezed ? expanded + segment->expanded_at : segment->records;
    records.of[BODIES] = records.of[HEADS] + head_bytes;
    records.bytes = head_bytes + segment->header.rows * records.packings[BODIES].stride + PADDING;
    return records;
}

/* Checks the size of a segment's records. If they are squeezed, adds them to the `used` bytes of EXPANDED. */
static Status expand_segment(Lanes *lanes, Segment *segment, int64_t *used) {
    SegmentHeader header = segment->header;
    uint64_t bytes = records_of(lanes, segment).bytes;
    if (!header.is_squeezed) return header.record_bytes == bytes ? OK : MALFORMED;
    if (header.record_bytes < PADDING) return MALFORMED;
    segment->expanded_at = *used;
    TRY(buffer_reserve(&lanes->buffers[EXPANDED], (*used += bytes) + PADDING, segment->expanded_at));
    Records records = records_of(lanes, segment);
    const uint8_t *at = segment->records, *end = at + header.record_bytes - PADDING;
    for (int list = 0; at && list < LISTS; list++)
        at = expand_records(&records.packings[list], at, end, list == HEADS ? header.groups : header.rows,
                            (uint8_t *)records.of[list]);
    return at == end ? OK : MALFORMED;
}

/* Finds each group's bucket, and its length unless all are 1, and counts them in `sizes`. */
VECTORISED static Status read_heads(const Lanes *lanes, const Segment *segment, uint32_t *restrict lengths,
                                    uint32_t *restrict buckets, Start *restrict sizes) {
    Records records = records_of(lanes, segment);
    const Packing *packing = &records.packings[HEADS];
    Place length = packing->places[LENGTH], bucket = packing->places[BUCKET];
    Place integer = packing->places[ID + FIRST_WORD];
    uint64_t rows = 0, empty = 0, bits = lanes->bucket_bits, ranges = lanes->hash_ranges << bits;
    int64_t groups = segment->header.groups, are_single = segment->header.are_single;
    uint64_t wanted = (uint64_t)1 << (lanes->has_text_ids ? bucket : integer).word | !are_single << length.word;
    Words words;
    for (int64_t start = 0; start < groups; start += STRIP, buckets += STRIP, lengths += STRIP) {
        int count = smaller(STRIP, groups - start);
        fetch(records.of[HEADS] + (start + count) * packing->stride, count * packing->stride);
        load_some_words(packing, wanted, records.of[HEADS] + start * packing->stride, count, words);
        if (lanes->has_text_ids)
            for (int i = 0; i < count; i++) buckets[i] = get_field(bucket, words, i) & ((1u << bits) - 1);
        else
            for (int i = 0; i < count; i++)
                buckets[i] = hash_range(hash_integer(get_field(integer, words, i)), ranges) & ((1u << bits) - 1);
        if (are_single) {
            UNROLLED for (int i = 0; i < count; i++) sizes[buckets[i]].both += (Start){{1, 1}}.both;
            continue;
        }
        for (int i = 0; i < count; i++) {
            rows += lengths[i] = get_field(length, words, i);
            empty |= !lengths[i];
        }
        for (int i = 0; i < count; i++) sizes[buckets[i]].both += (Start){{1, lengths[i]}}.both;
    }
    return are_single || (rows == segment->header.rows && !empty) ? OK : MALFORMED;
}

/* A bit for each field of a list whose numbers are others in the run. */
static uint64_t changed_fields(const Lanes *lanes, const Segment *segment, int list, const Run *run) {
    uint64_t changed = 0;
    for (int f = 0, field = first_field(list); f < run->packings[list].fields; f++, field++) {
        Coding coding = lanes->coders[field].coding;
        bool is_widened = field == HEAD_FIELDS + VALUE && segment->header.value_type != run->value_type;
        if (is_widened || coding == INTEGERS || (coding == TEXTS && segment->texts[field].list.listed))
            changed |= (uint64_t)1 << f;
    }
    return changed;
}

/* Packs one of a segment's lists as the run does. Single rows go to their lanes, and other records to `packed`. */
VECTORISED static Status repack(Lanes *lanes, const Segment *segment, const Records *records, int list, const Run *run,
                                const uint32_t *buckets, Cursor *cursors, uint8_t *packed) {
    const Packing *from = &records->packings[list], *to = &run->packings[list];
    uint64_t changed = changed_fields(lanes, segment, list, run), unchanged_texts = 0;
    for (int f = 0; f < to->fields; f++)
        unchanged_texts |= (uint64_t)(lanes->coders[first_field(list) + f].coding == TEXTS) << f & ~changed;
    Repacking plan;
    plan_repacking(from->places, to, changed, &plan);
    Words read, written;
    for (int64_t start = 0, all = list == HEADS ? segment->header.groups : segment->header.rows; start < all; start += STRIP) {
        int count = smaller(STRIP, all - start);
        fetch(records->of[list] + (start + count) * from->stride, count * from->stride);
        load_words(from, records->of[list] + start * from->stride, count, read);
        repack_words(&plan, read, count, written);
        for (uint64_t left = changed; left; left &= left - 1) {
            int f = __builtin_ctzll(left), field = first_field(list) + f;
            uint64_t numbers[STRIP];
            get_fields(from->places[f], read, count, numbers);
            TRY(recode(lanes, segment, field, numbers, count));
            if (field == HEAD_FIELDS + VALUE) widen_values(numbers, count, segment->header.value_type, run->value_type);
            put_fields(to->places[f], written, count, numbers);
        }
        for (uint64_t left = unchanged_texts, signs = 0; left; left &= left - 1) {
            Place place = from->places[__builtin_ctzll(left)];
            uint64_t last = segment->texts[first_field(list) + __builtin_ctzll(left)].list.known - (uint64_t)1;
            for (int i = 0; i < (place.mask ? count : 1); i++) signs |= last - get_field(place, read, i);
            if (signs >> 63 || place.base || place.mask > UINT32_MAX) return MALFORMED;
        }
        if (run->are_single)
            scatter_rows(to, written, count, buckets + start, cursors);
        else
            store_words(to, written, count, packed + start * to->stride);
    }
    return OK;
}

/* Appends a segment's groups to their lanes in the run. */
static Status add_groups(Lanes *lanes, const Segment *segment, const Run *run, const uint32_t *lengths,
                         const uint32_t *buckets, Cursor *cursors) {
    Records records = records_of(lanes, segment);
    const Packing *to = run->packings;
    int64_t counts[LISTS] = {segment->header.groups, segment->header.rows};
    if (run->are_single) return repack(lanes, segment, &records, HEADS, run, buckets, cursors, NULL);
    uint8_t *packed[LISTS];
    for (int list = 0; list < LISTS; list++) {
        SCRATCH(packed[list], &lanes->buffers[PENDING_HEADS + list], counts[list] * to[list].stride);
        TRY(repack(lanes, segment, &records, list, run, NULL, NULL, packed[list]));
    }
    Groups groups = {counts[HEADS], to[HEADS].stride, to[BODIES].stride, packed[HEADS], packed[BODIES], lengths, buckets};
    scatter_groups(&groups, cursors);
    return OK;
}

/* Makes the ranges of coded fields those of the codes. Returns whether any now needs other bits. */
static bool fit_codes(const Lanes *lanes, Ranges *ranges) {
    bool has_changed = false;
    for (int f = 0; f < lanes->fields; f++) {
        if (lanes->coders[f].coding == PLAIN) continue;
        int list = f >= HEAD_FIELDS;
        Range *range = &ranges[list].of[f - first_field(list)];
        int64_t greatest = larger(0, lanes->coders[f].table.count - 1);
        has_changed |= bits_for(greatest) != bits_for(range->greatest);
        *range = (Range){0, greatest};
    }
    return has_changed;
}

static Status find_starts(Lanes *lanes, const Pending *pending, Run *run) {
    Segment *segments = lanes->buffers[SEGMENTS + pending->are_single].data;
    uint32_t *lengths, *buckets;
    SCRATCH(lengths, &lanes->buffers[LENGTHS], pending->counts[HEADS]);
    SCRATCH(buckets, &lanes->buffers[BUCKETS], pending->counts[HEADS]);
    TRY(buffer_reserve(&lanes->buffers[EXPANDED], 0, 0));
    for (int64_t i = 0, groups = 0, expanded = 0; i < pending->segments; groups += segments[i++].header.groups) {
        TRY(expand_segment(lanes, &segments[i], &expanded));
        TRY(read_heads(lanes, &segments[i], lengths + groups, buckets + groups, run->starts + 1));
    }
    for (int64_t bucket = 0; bucket < 1 << lanes->bucket_bits; bucket++)
        run->starts[bucket + 1].both += run->starts[bucket].both;
    return OK;
}

/* Writes the run's records into a slab's room, but does not take it. */
static Status fill_run(Lanes *lanes, const Pending *pending, Run *run, Slab **slab) {
    const Segment *segments = lanes->buffers[SEGMENTS + pending->are_single].data;
    const uint32_t *lengths = lanes->buffers[LENGTHS].data, *buckets = lanes->buffers[BUCKETS].data;
    int64_t bucket_count = 1 << lanes->bucket_bits;
    find_packings(pending->ranges, run->are_single = pending->are_single, run->packings);
    TRY(find_room(lanes, lane_offset(run, bucket_count), slab));
    run->records = room_in(*slab);
    Cursor *cursors;
    SCRATCH(cursors, &lanes->buffers[CURSORS], bucket_count);
    for (int64_t bucket = 0; bucket < bucket_count; bucket++) cursors[bucket] = lane_of(run, bucket);
    for (int64_t i = 0, groups = 0; i < pending->segments; groups += segments[i++].header.groups)
        TRY(add_groups(lanes, &segments[i], run, lengths + groups, buckets + groups, cursors));
    return OK;
}

static Status make_run(Lanes *lanes, Pending *pending) {
    int64_t buckets = 1 << lanes->bucket_bits, bytes = sizeof(Run) + (buckets + 1) * sizeof(Start);
    Slab *slab;
    TRY(find_room(lanes, bytes, &slab));
    Run *run = memset(room_in(slab), 0, bytes);
    take_room(lanes, slab, bytes);
    run->value_type = pending->ranges[BODIES].value_type;
    pending->ranges[HEADS].of[BUCKET] = (Range){0, 0};
    TRY(find_starts(lanes, pending, run));
    fit_codes(lanes, pending->ranges);
    do { /* Integers get their codes only as they are met, so a field may turn out too narrow. */
        TRY(fill_run(lanes, pending, run, &slab));
    } while (fit_codes(lanes, pending->ranges));
    take_room(lanes, slab, lane_offset(run, buckets));
    run->next = lanes->runs;
    lanes->runs = run;
    lanes->rows += pending->counts[BODIES];
    uint32_t longest = 0;
    for (int64_t bucket = 0; bucket < buckets; bucket++)
        if (lane_size(run, bucket).row > longest) longest = lane_size(run, bucket).row;
    lanes->longest += longest;
    for (int list = 0; list < LISTS; list++) include_ranges(&lanes->ranges[list], &pending->ranges[list]);
    for (int f = HEAD_FIELDS; f < lanes->fields; f++)
        if (lanes->coders[f].coding == INTEGERS) lanes->ranges[BODIES].of[f - HEAD_FIELDS] = lanes->coders[f].used;
    *pending = (Pending){pending->are_single};
    return OK;
}

/* Stops after the chunk that brings a lane to `most_rows`. Gives the rows that were ever added, the bytes that the
 * lanes hold now, the most rows in one, and the chunks taken. */
Status lanes_add(Lanes *lanes, const Unread *chunks, int64_t count, int64_t most_rows, int64_t *held) {
    Pending kinds[2] = {{false}, {true}};
    int64_t i = 0;
    for (; i < count && (!i || lanes->longest < most_rows); i++) {
        Unread unread = chunks[i];
        do {
            SegmentHeader header;
            TRY(read_bytes(&unread, &header, sizeof header));
            if (header.are_single > true) return MALFORMED;
            Pending *pending = &kinds[header.are_single];
            TRY(read_segment(lanes, header, &unread, pending));
            if (pending->counts[BODIES] >= RUN_ROWS || pending->segments == RUN_SEGMENTS) TRY(make_run(lanes, pending));
        } while (unread.at < unread.end);
    }
    for (Pending *pending = kinds; pending < kinds + 2; pending++)
        if (pending->segments) TRY(make_run(lanes, pending));
    held[0] = lanes->rows, held[1] = lanes->bytes, held[2] = lanes->longest, held[3] = i;
    return OK;
}

/* A field's labels in the order of their codes, valid until the next chunk. */
Status lanes_labels(const Lanes *lanes, int64_t field, Labels *labels) {
    const Table *table = &lanes->coders[field].table;
    *labels = (Labels){table->count, table->values.data, table->is_text ? table->text.data : NULL};
    return OK;
}
