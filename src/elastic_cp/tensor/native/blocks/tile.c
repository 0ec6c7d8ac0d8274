/* From a bucket's lane to a tile: number its ids, and put the bodies of each together. */
#include "lanes.h"
#include "merge.h"

enum { FETCHED_BYTES = 4096 };
enum { RANGES_PART, VALUES_PART, LENGTHS_PART, RECORDS_PART, TEXT_PART, PARTS }; /* the widest types first */

/* Mirrored in tiles/lanes.py. It points into scratch memory. */
typedef struct {
    Labels labels;
    uint32_t *lengths;
    int64_t rows, ends[PARTS]; /* in the tile's memory */
} MadeTile;

/* A hash table of ids, each packed into `words` words. A bucket has few enough for it to stay in the cache. */
typedef struct {
    Buffer *slots, *ids; /* Ids are numbered from 1, so that an empty slot has 0. */
    uint64_t count, bits /* of a slot's place */;
} Numbering;

INLINE uint64_t mixed_in(uint64_t hash, uint64_t word) {
    hash ^= word;
    return (hash ^ hash >> 29) * 0x9e3779b97f4a7c15;
}

INLINE uint32_t *slot_of(const Numbering *numbering, const uint64_t *id, int words) {
    uint32_t *slots = numbering->slots->data;
    const uint64_t *ids = numbering->ids->data;
    uint64_t hash = 0;
    for (int w = 0; w < words; w++) hash = mixed_in(hash, id[w]);
    for (uint64_t at = hash >> (64 - numbering->bits), step = 1;; at += step++) {
        uint32_t *slot = &slots[at & low_bits(numbering->bits)];
        if (!*slot) return slot;
        uint64_t differs = 0;
        for (int w = 0; w < words; w++) differs |= id[w] ^ ids[(uint64_t)*slot * words + w];
        if (!differs) return slot;
    }
}

/* Makes room for so many new ids. */
static Status make_room(Numbering *numbering, int64_t more, int words) {
    uint64_t needed = numbering->count + more + 1, id_bytes = words * sizeof(uint64_t);
    uint64_t kept = numbering->count ? numbering->count + 1 : 0;
    TRY(buffer_reserve(numbering->ids, needed * id_bytes, kept * id_bytes));
    if (bits_for(needed) + 2u <= numbering->bits || numbering->bits == 32) return OK;
    numbering->bits = smaller(bits_for(needed) + 3, 32);
    uint32_t *slots;
    SCRATCH(slots, numbering->slots, (uint64_t)1 << numbering->bits);
    memset(slots, 0, sizeof *slots << numbering->bits);
    for (uint64_t i = 1; i <= numbering->count; i++)
        *slot_of(numbering, (uint64_t *)numbering->ids->data + i * words, words) = i;
    return OK;
}

/* Most ids are known, and in the slot that their hash names. Those are found without a branch. */
INLINE void number_strip(Numbering *numbering, Words packed, int count, int words, uint32_t *restrict labels) {
    uint64_t *ids = numbering->ids->data, hashes[STRIP], shift = 64 - numbering->bits;
    uint32_t places[STRIP + WIDE_LANES], is_missed[STRIP];
    for (int i = 0; i < count; i++) hashes[i] = mixed_in(0, packed[0][i]);
    for (int w = 1; w < words; w++)
        for (int i = 0; i < count; i++) hashes[i] = mixed_in(hashes[i], packed[w][i]);
    for (int i = 0; i < count; i++) places[i] = hashes[i] >> shift;
    look_up(numbering->slots->data, places, count, labels);
    for (int i = 0; i < count; i++) {
        uint64_t differs = !labels[i];
        for (int w = 0; w < words; w++) differs |= packed[w][i] ^ ids[(uint64_t)labels[i] * words + w];
        is_missed[i] = differs != 0;
    }
    for (int missed = positions_of(is_missed, count, places), at = 0; at < missed; at++) {
        uint64_t *id = ids + (numbering->count + 1) * words;
        for (int w = 0; w < words; w++) id[w] = packed[w][places[at]];
        uint32_t *slot = slot_of(numbering, id, words);
        if (!*slot) *slot = ++numbering->count;
        labels[places[at]] = *slot;
    }
    for (int i = 0; i < count; i++) labels[i]--;
}

/* Finds each group's label, and its length unless `lengths` is NULL. */
VECTORISED static Status number_groups(const Lanes *lanes, int64_t bucket, const Packing *id, Numbering *numbering,
                                       uint32_t *labels, uint32_t *restrict lengths) {
    Words read, packed;
    Repacking plan;
    for (const Run *run = lanes->runs; run; run = run->next) {
        const Packing *head = &run->packings[HEADS];
        const uint8_t *heads = lane_of(run, bucket).heads;
        int64_t groups = lane_size(run, bucket).group;
        Place length = head->places[LENGTH];
        if (groups) plan_repacking(head->places, id, 0, &plan);
        for (int64_t start = 0; start < groups; start += STRIP, heads += STRIP * head->stride) {
            int count = smaller(STRIP, groups - start);
            if (start + count < groups)
                fetch(heads + count * head->stride, smaller(groups - start - count, STRIP) * head->stride);
            else if (run->next)
                fetch(lane_of(run->next, bucket).heads, smaller(lane_size(run->next, bucket).group, STRIP) * head->stride);
            load_some_words(head, plan.read | (lengths ? (uint64_t)1 << length.word : 0), heads, count, read);
            for (int i = 0; lengths && i < count; i++) lengths[i] = get_field(length, read, i);
            repack_words(&plan, read, count, packed);
            TRY(make_room(numbering, count, id->words));
            switch (id->words) { /* the usual cases, as constants */
                case 1: number_strip(numbering, packed, count, 1, labels); break;
                case 2: number_strip(numbering, packed, count, 2, labels); break;
                default: number_strip(numbering, packed, count, id->words, labels);
            }
            labels += count;
            if (lengths) lengths += count;
        }
    }
    return OK;
}

VECTORISED static void place_bodies(const Lanes *lanes, int64_t bucket, const Packing *to, const uint32_t *places,
                                    int64_t all_rows, uint64_t *restrict placed) {
    Words read, written;
    Repacking plan;
    for (const Run *run = lanes->runs; run; run = run->next) {
        const Packing *from = &run->packings[list_of(run->packings, HEAD_FIELDS)];
        const Place *fields = place_of(run->packings, HEAD_FIELDS);
        const uint8_t *bodies = run->are_single ? lane_of(run, bucket).heads : lane_of(run, bucket).bodies;
        int64_t rows = lane_size(run, bucket).row, type = lanes->ranges[BODIES].value_type;
        bool is_widened = run->value_type != type;
        if (run->next && !run->next->are_single)
            fetch(lane_of(run->next, bucket).bodies,
                  smaller(lane_size(run->next, bucket).row * from->stride, FETCHED_BYTES));
        if (rows) plan_repacking(fields, to, is_widened << VALUE, &plan);
        for (int64_t start = 0; start < rows; start += STRIP) {
            int count = smaller(STRIP, rows - start);
            load_some_words(from, plan.read | is_widened, bodies + start * from->stride, count, read);
            repack_words(&plan, read, count, written);
            if (is_widened) {
                uint64_t values[STRIP];
                get_fields(fields[VALUE], read, count, values);
                widen_values(values, count, run->value_type, type);
                put_fields(to->places[VALUE], written, count, values);
            }
            for (int w = 0; w < to->words; w++)
                UNROLLED for (int i = 0; i < count; i++) placed[w * all_rows + places[i]] = written[w][i];
            places += count;
        }
    }
}

static Status spell_labels(Lanes *lanes, const Packing *id, int64_t count, Labels *labels) {
    const Table *table = &lanes->coders[ID + LONG_TEXT].table;
    Labels long_texts = {table->count, table->values.data, table->text.data};
    Buffer *text = &lanes->buffers[OUT_TEXT];
    int64_t *values, used = 0;
    SCRATCH(values, &lanes->buffers[OUT_VALUES], count + 1);
    TRY(buffer_reserve(text, 0, 0));
    for (int64_t i = 0; i < count; i++) {
        const uint64_t *packed = (uint64_t *)lanes->buffers[IDS].data + (i + 1) * id->words;
        if (!lanes->has_text_ids) {
            values[i] = field_in(packed, id->places[ID + FIRST_WORD]);
            continue;
        }
        uint64_t fields[ID_FIELDS];
        for (int f = 0; f < ID_FIELDS; f++) fields[f] = field_in(packed, id->places[ID + f]);
        Text whole = text_at(&long_texts, fields[LONG_TEXT]);
        TRY(buffer_reserve(text, used + LONGEST_ID + whole.length, used));
        uint8_t *to = (uint8_t *)text->data + (values[i] = used);
        if (fields[FORM] == LONG_FORM) memcpy(to, whole.bytes, whole.length);
        used += fields[FORM] == LONG_FORM ? (int64_t)whole.length : spell_id((uint8_t)fields[FORM], fields + FIRST_WORD, to);
    }
    values[count] = used;
    *labels = (Labels){count, values, lanes->has_text_ids ? text->data : NULL};
    return OK;
}

/* Puts a tile's labels in the order of their hashes. `next` has the rows of each as it was numbered, and gets the place
 * of the first. */
static Status order_labels(Lanes *lanes, MadeTile *tile, uint32_t *next) {
    Labels labels = tile->labels;
    Hashed *hashed;
    Merged ordered = {0};
    uint32_t *ranks;
    SCRATCH(hashed, &lanes->buffers[HASHED], 1 + labels.count);
    SCRATCH(ranks, &lanes->buffers[RANKS], 2 * labels.count);
    SCRATCH(ordered.values, &lanes->buffers[ORDERED], labels.count + 1 + (labels.text ? (labels.values[labels.count] + 7) / 8 : 0));
    ordered.values[0] = 0, ordered.text = labels.text ? (uint8_t *)(ordered.values + labels.count + 1) : NULL;
    for (int64_t i = 0; i < labels.count; i++) hashed[1 + i] = hashed_at(&labels, i);
    TRY(merge_hashed(hashed, labels.count, &lanes->buffers[MERGING], ranks, &ordered));
    if (ordered.count < labels.count) return MALFORMED;
    tile->labels = (Labels){ordered.count, ordered.values, ordered.text};
    uint32_t *starts = ranks + labels.count;
    for (int64_t i = 0; i < labels.count; i++) tile->lengths[ranks[i]] = starts[ranks[i]] = next[i];
    to_starts(starts, labels.count);
    for (int64_t i = 0; i < labels.count; i++) next[i] = starts[ranks[i]];
    return OK;
}

/* Makes a tile in scratch memory. The caller then finds room for it. */
Status tile_make(Lanes *lanes, int64_t bucket, MadeTile *tile) {
    Buffer *buffers = lanes->buffers;
    int64_t groups = 0, rows = 0;
    for (const Run *run = lanes->runs; run; run = run->next)
        groups += lane_size(run, bucket).group, rows += lane_size(run, bucket).row;
    if (rows > INT32_MAX) return TOO_MANY_ROWS;
    Ranges of_ids = lanes->ranges[HEADS];
    of_ids.of[LENGTH] = (Range){0, 0};
    Packing id = packing_for(&of_ids), body = packing_for(&lanes->ranges[BODIES]);
    *tile = (MadeTile){.rows = rows};

    Numbering numbering = {&buffers[SLOTS], &buffers[IDS]};
    uint32_t *labels, *lengths, *next, *places;
    uint64_t *placed;
    SCRATCH(labels, &buffers[LABELS], groups);
    SCRATCH(lengths, &buffers[LENGTHS], groups);
    TRY(make_room(&numbering, smaller(lanes->last_labels, groups), id.words));
    TRY(number_groups(lanes, bucket, &id, &numbering, labels, groups < rows ? lengths : NULL));
    lanes->last_labels = numbering.count;
    SCRATCH(tile->lengths, &buffers[OUT_LENGTHS], numbering.count);
    SCRATCH(next, &buffers[NEXT], numbering.count);
    SCRATCH(places, &buffers[PLACES], rows + PLACES_AT_ONCE);
    SCRATCH(placed, &buffers[PLACED], rows * body.words);
    memset(next, 0, numbering.count * sizeof *next);
    UNROLLED for (int64_t i = 0; i < groups; i++) next[labels[i]] += groups < rows ? lengths[i] : 1;
    TRY(spell_labels(lanes, &id, numbering.count, &tile->labels));
    if (lanes->orders_labels)
        TRY(order_labels(lanes, tile, next));
    else
        memcpy(tile->lengths, next, numbering.count * sizeof *next), to_starts(next, numbering.count);
    place_rows(labels, lengths, groups, rows, next, places);
    place_bodies(lanes, bucket, &body, places, rows, placed);
    const int64_t count = numbering.count, *values = tile->labels.values;
    bool are_even = lanes->has_text_ids; /* Texts of one length need no offsets of their own. */
    for (int64_t i = 1; are_even && i <= count; i++) are_even = values[i] == i * values[1];
    int64_t bytes[PARTS] = {sizeof(Ranges), are_even ? 0 : (count + lanes->has_text_ids) * sizeof *values,
                            count * sizeof(uint32_t), rows * body.stride + PADDING, lanes->has_text_ids ? values[count] : 0};
    for (int64_t part = 0, end = 0; part < PARTS; part++) tile->ends[part] = end += bytes[part];
    return OK;
}

/* Of the tile that was made last. */
VECTORISED static void write_tile(const Lanes *lanes, const MadeTile *tile, uint8_t *memory) {
    const void *parts[PARTS] = {&lanes->ranges[BODIES], tile->labels.values, tile->lengths, NULL, tile->labels.text};
    for (int64_t part = 0, start = 0; part < PARTS; start = tile->ends[part++])
        if (parts[part]) memcpy(memory + start, parts[part], tile->ends[part] - start);
    uint8_t *records = memory + tile->ends[RECORDS_PART - 1];
    int64_t rows = tile->rows;
    Packing body = packing_for(&lanes->ranges[BODIES]);
    const uint64_t *placed = lanes->buffers[PLACED].data;
    Words words;
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        for (int w = 0; w < body.words; w++) memcpy(words[w], placed + w * rows + start, count * sizeof *placed);
        store_words(&body, words, count, records + start * body.stride);
    }
    memset(records + rows * body.stride, 0, PADDING);
}

Status tile_write(const Lanes *lanes, const MadeTile *tile, uint8_t *memory) {
    write_tile(lanes, tile, memory);
    return OK;
}

/* Makes tiles from `*bucket` on, one after another at multiples of 8 bytes. Stops at one that does not fit, which
 * is made but not written. */
Status tile_make_many(Lanes *lanes, int64_t *bucket, MadeTile *tiles, uint8_t *memory, int64_t room) {
    for (int64_t used = 0; *bucket < 1 << lanes->bucket_bits; ++*bucket) {
        MadeTile *tile = &tiles[*bucket];
        TRY(tile_make(lanes, *bucket, tile));
        if (!tile->rows) continue;
        if (used + tile->ends[PARTS - 1] > room) break;
        write_tile(lanes, tile, memory + used);
        used += (tile->ends[PARTS - 1] + 7) & -8;
    }
    return OK;
}
