/* From a batch's columns to one segment for each block. */
#include "segment.h"
#include "table.h"

enum { RANGE_BYTES = 2 + sizeof(Range) };

/* Mirrored in scatter/segments.py. Items of 4 and 8 bytes are signed. */
typedef struct {
    const void *items; /* NULL if all are `constant` */
    int64_t item_bytes, constant;
    const Labels *texts; /* for a field of TEXTS: those from `known` on */
    int64_t known;
    const uint32_t *recoding; /* unless NULL, the items are places in it, of 4 bytes */
} Column;

typedef struct {
    int64_t counts[LISTS], text_bytes;
} Share;

/* Mirrored too. */
typedef struct {
    const Column *columns;
    const uint32_t *lengths, *blocks; /* Of each group. Without lengths, each has one row. */
    const bool *is_wanted;
    int64_t counts[LISTS], fields, value_type, block_count, squeeze;
    uint64_t vocabulary;
} Batch;

typedef struct {
    Ranges ranges[LISTS];
    Share shares[];
} Measures;

enum { ROWS_A_LISTED_BYTE = 6 };
enum { UNSIGNED_32 = -4 /* in place of an item's bytes */ };

INLINE int64_t item_at(const void *items, int item_bytes, int64_t i) {
    if (item_bytes == 1) return ((const uint8_t *)items)[i];
    if (item_bytes == 2) return ((const uint16_t *)items)[i];
    if (item_bytes == UNSIGNED_32) return ((const uint32_t *)items)[i];
    return item_bytes == 4 ? ((const int32_t *)items)[i] : ((const int64_t *)items)[i];
}

/* A word's first field brings the `offset`, which takes off the bases of all. */
INLINE void put_items(Place place, bool is_first, uint64_t offset, Words words, const uint8_t *restrict items,
                      int item_bytes, int count) {
    uint64_t *restrict out = words[place.word];
    for (int i = 0; i < count; i++) out[i] = (is_first ? offset : out[i]) + ((uint64_t)item_at(items, item_bytes, i) << place.shift);
}

INLINE int64_t find_ends(const void *items, int item_bytes, const uint32_t *parts, int64_t rows, int64_t *ends) {
    int64_t groups = 0;
    for (int64_t i = 1; i < rows; i++) {
        ends[groups] = i;
        groups += (item_at(items, item_bytes, i) != item_at(items, item_bytes, i - 1)) |
                  (parts && parts[i] != parts[i - 1]);
    }
    ends[groups] = rows;
    return groups + 1;
}

/* Cuts one or more rows into groups, each within one of `parts` if they are given. The outputs have room for
 * a group a row, and `parts` becomes each group's. */
Status scatter_group(const void *items, int64_t item_bytes, uint32_t *parts, int64_t rows, int64_t *slices,
                     uint32_t *lengths, int64_t *groups) {
    int64_t *ends = slices, start = 0;
    if (parts)
        *groups = find_ends(items, item_bytes, parts, rows, ends);
    else if (item_bytes == 4)
        *groups = find_ends(items, 4, NULL, rows, ends);
    else
        *groups = find_ends(items, 8, NULL, rows, ends);
    for (int64_t group = 0; group < *groups; start += lengths[group++]) {
        lengths[group] = ends[group] - start;
        slices[group] = item_at(items, item_bytes, start);
        if (parts) parts[group] = parts[start];
    }
    return OK;
}

/* Numbers each block's rows without gaps, from the first of all the numbers on. `counts` is zeroed. */
Status scatter_renumber(const uint32_t *blocks, int64_t rows, int64_t *restrict counts, int64_t *restrict numbers) {
    for (int64_t i = 0, first = numbers[0]; i < rows; i++) numbers[i] = first + counts[blocks[i]]++;
    return OK;
}

/* Compares in the items' own type, of which a vector holds the most. */
#define RANGE_AS(type, items, count)                        \
    ({                                                      \
        const type *all = (items);                          \
        type least = all[0], greatest = all[0];             \
        for (int64_t i = 0; i < (count); i++) {             \
            least = all[i] < least ? all[i] : least;        \
            greatest = all[i] > greatest ? all[i] : greatest; \
        }                                                   \
        (Range){least, greatest};                           \
    })

VECTORISED static Range range_of(const Column *column, int64_t count) {
    if (!column->items) return (Range){column->constant, column->constant};
    if (column->texts) return (Range){0, column->known + column->texts->count - 1};
    switch (column->item_bytes) {
        case 1: return RANGE_AS(uint8_t, column->items, count);
        case 2: return RANGE_AS(uint16_t, column->items, count);
        case 4: return RANGE_AS(int32_t, column->items, count);
    }
    Range first = RANGE_AS(int64_t, column->items, smaller(count, STRIP)); /* Random ids soon need all the bits. */
    if ((uint64_t)first.greatest - first.least > INT64_MAX) return (Range){INT64_MIN, INT64_MAX};
    return RANGE_AS(int64_t, column->items, count);
}

/* Whether every segment lists all the labels that the vocabulary lacks, which costs less than finding its own. */
INLINE bool lists_all(const Batch *batch, const Column *column) {
    int64_t bytes = column->texts->count + column->texts->values[column->texts->count];
    return column->recoding && ROWS_A_LISTED_BYTE * bytes * batch->block_count <= batch->counts[BODIES];
}

/* Allows for every row to list its label. */
static void count_texts(const Batch *batch, const Column *column, int list, Share *shares) {
    for (int64_t group = 0, i = 0; group < batch->counts[HEADS]; group++)
        for (int64_t end = i + (list == HEADS || !batch->lengths ? 1 : batch->lengths[group]); i < end; i++) {
            int64_t item = item_at(column->items, column->item_bytes, i);
            int64_t number = (column->recoding ? column->recoding[item] : item) - column->known;
            if (number >= 0) shares[batch->blocks[group]].text_bytes += 5 + text_at(column->texts, number).length;
        }
}

static void count_shares(Batch batch, Share *restrict shares) {
    for (int64_t i = 0; i < batch.counts[HEADS]; i++) {
        shares[batch.blocks[i]].counts[HEADS]++;
        if (batch.lengths) shares[batch.blocks[i]].counts[BODIES] += batch.lengths[i];
    }
    for (int64_t i = 0; !batch.lengths && i < batch.block_count; i++) shares[i].counts[BODIES] = shares[i].counts[HEADS];
}

/* Fills in `measures`, which is zeroed, and finds the room for each segment and then for scratch. */
Status scatter_measure(const Batch *batch, Measures *measures, int64_t *room) {
    int64_t all_texts = 0, labels = 0;
    count_shares(*batch, measures->shares);
    for (int list = 0; list < LISTS; list++) {
        Ranges *ranges = &measures->ranges[list];
        ranges->count = list == HEADS ? HEAD_FIELDS : batch->fields - HEAD_FIELDS;
        if (ranges->count > MAX_FIELDS) return MALFORMED;
        for (int f = 0; f < ranges->count; f++) {
            const Column *column = &batch->columns[first_field(list) + f];
            ranges->of[f] = range_of(column, batch->counts[list]);
            if (!column->texts || !column->texts->count) continue;
            int64_t bytes = 5 * column->texts->count + column->texts->values[column->texts->count];
            if (!lists_all(batch, column) && bytes * batch->block_count > batch->counts[list])
                count_texts(batch, column, list, measures->shares);
            else
                for (int64_t block = 0; block < batch->block_count; block++) measures->shares[block].text_bytes += bytes;
            labels += column->texts->count;
            all_texts += bytes;
        }
        set_value_type(ranges, list == HEADS ? UINT8 : batch->value_type);
    }
    Packing packings[LISTS];
    find_packings(measures->ranges, !batch->lengths, packings);
    int64_t fixed = sizeof(SegmentHeader) + batch->fields * (RANGE_BYTES + sizeof(TextList)) + 2 * PADDING;
    for (int64_t block = 0; block < batch->block_count; block++) {
        Share share = measures->shares[block];
        room[block] = fixed + smaller(share.text_bytes, all_texts);
        for (int list = 0; list < LISTS; list++) room[block] += share.counts[list] * packings[list].stride;
        if (!share.counts[HEADS] || !batch->is_wanted[block]) room[block] = 0;
    }
    /* Squeezed, a number takes at worst a byte more, and a column 5. */
    int64_t *scratch = &room[batch->block_count], spare = batch->squeeze ? 2 * batch->fields : 0;
    *scratch = 8 * labels + fixed;
    for (int list = 0; list < LISTS; list++) {
        int64_t most = batch->lengths ? batch->counts[list] : 0;
        for (int64_t block = 0; batch->squeeze && block < batch->block_count; block++)
            most = larger(most, measures->shares[block].counts[list]);
        *scratch += most * (packings[list].stride + spare);
    }
    return OK;
}

VECTORISED static void pack_strip(const Column *columns, const Packing *packing, int64_t start, int count, Words words) {
    uint64_t offsets[MAX_FIELDS], begun = 0;
    memset(offsets, 0, packing->words * sizeof *offsets);
    for (const Place *place = packing->places; place < packing->places + packing->fields; place++)
        if (place->mask) offsets[place->word] -= place->base << place->shift;
    for (int f = 0; f < packing->fields; f++) {
        Place place = packing->places[f];
        if (!place.mask) continue;
        const uint8_t *items = (const uint8_t *)columns[f].items + start * columns[f].item_bytes;
        fetch(items + STRIP * columns[f].item_bytes, STRIP * columns[f].item_bytes);
        uint32_t codes[STRIP];
        if (columns[f].recoding) {
            look_up(columns[f].recoding, (const uint32_t *)items, count, codes);
            items = (const uint8_t *)codes;
        }
        uint64_t offset = offsets[place.word], is_first = !(begun >> place.word & 1);
        begun |= (uint64_t)1 << place.word;
        switch (columns[f].item_bytes == 4 && !place.base ? UNSIGNED_32 : columns[f].item_bytes) { /* as a float's bits are */
            case UNSIGNED_32: put_items(place, is_first, offset, words, items, UNSIGNED_32, count); break;
            case 1: put_items(place, is_first, offset, words, items, 1, count); break;
            case 2: put_items(place, is_first, offset, words, items, 2, count); break;
            case 4: put_items(place, is_first, offset, words, items, 4, count); break;
            default: put_items(place, is_first, offset, words, items, 8, count);
        }
    }
}

static void pack(const Column *columns, const Packing *packing, int64_t rows, uint8_t *records) {
    Words words;
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        pack_strip(columns, packing, start, count, words);
        store_words(packing, words, count, records + start * packing->stride);
    }
}

static void assign_out(const Batch *batch, const Packing *head, const Packing *body, uint8_t *scratch, Cursor *cursors) {
    int64_t groups = batch->counts[HEADS];
    if (batch->lengths) {
        uint8_t *bodies = scratch + groups * head->stride + PADDING;
        pack(batch->columns, head, groups, scratch);
        pack(batch->columns + HEAD_FIELDS, body, batch->counts[BODIES], bodies);
        return scatter_groups(
            &(Groups){groups, head->stride, body->stride, scratch, bodies, batch->lengths, batch->blocks}, cursors);
    }
    Words words;
    for (int64_t start = 0; start < groups; start += STRIP) {
        int count = smaller(STRIP, groups - start);
        pack_strip(batch->columns, head, start, count, words);
        scatter_rows(head, words, count, batch->blocks + start, cursors);
    }
}

typedef struct {
    uint32_t segment; /* the last that used the label, counting from 1 */
    uint32_t number;  /* there */
} Listing;

INLINE uint8_t *put_text(uint8_t *at, Text text) {
    *at++ = smaller(text.length, UINT8_MAX);
    if (text.length >= UINT8_MAX) at = (uint8_t *)memcpy(at, &text.length, 4) + 4;
    return (uint8_t *)memcpy(at, text.bytes, text.length) + text.length;
}

static uint8_t *list_all_texts(const Column *column, uint8_t *out) {
    out = (uint8_t *)memcpy(out, &(TextList){column->known, column->texts->count}, sizeof(TextList)) + sizeof(TextList);
    for (int64_t i = 0; i < column->texts->count; i++) out = put_text(out, text_at(column->texts, i));
    return out;
}

/* Writes the list of the labels that one field of a segment uses, and renumbers the field to match. */
VECTORISED static uint8_t *list_texts(const Column *column, Listing *listings, uint32_t segment, const Packing *packing,
                                      Place place, uint8_t *records, int64_t rows, uint8_t *out) {
    TextList list = {column->known, 0};
    uint8_t *at = out + sizeof list;
    Words words;
    for (int64_t start = 0; column->texts->count && start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        load_words(packing, records + start * packing->stride, count, words);
        uint32_t is_listed[STRIP], positions[STRIP + WIDE_LANES];
        for (int i = 0; i < count; i++) is_listed[i] = (uint32_t)get_field(place, words, i) >= list.known;
        int found = positions_of(is_listed, count, positions);
        for (int at_position = 0; at_position < found; at_position++) {
            uint32_t i = positions[at_position], number = get_field(place, words, i);
            Listing *listing = &listings[number - list.known];
            if (listing->segment != segment) {
                *listing = (Listing){segment, list.known + list.listed++};
                at = put_text(at, text_at(column->texts, number - list.known));
            }
            words[place.word][i] ^= (uint64_t)(number ^ listing->number) << place.shift;
        }
        if (found) store_words(packing, words, count, records + start * packing->stride);
    }
    memcpy(out, &list, sizeof list);
    return at;
}

/* Squeezes a segment's records where they lie, unless that makes them larger. */
static void try_squeezing(SegmentHeader *header, const Packing *packings, Cursor records, Choices *choices,
                          uint8_t *scratch) {
    uint8_t *end = squeeze_records(&packings[HEADS], records.heads, header->groups, &choices[HEADS], scratch);
    end = memset(squeeze_records(&packings[BODIES], records.bodies, header->rows, &choices[BODIES], end), 0, PADDING);
    if (end + PADDING - scratch >= (int64_t)header->record_bytes) return;
    header->is_squeezed = true;
    header->record_bytes = end + PADDING - scratch;
    memcpy(records.heads, scratch, header->record_bytes);
}

static uint8_t *put_number(uint8_t *out, uint64_t number) {
    *out = (bits_for(number) + 7) / 8;
    return (uint8_t *)memcpy(out + 1, &number, *out) + *out;
}

/* Appends a segment to each block's chunk, and moves its end, unless that is NULL. */
Status scatter_write(const Batch *batch, const Measures *measures, uint8_t **ends, uint8_t *scratch, Cursor *cursors) {
    Choices choices[LISTS] = {0};
    Packing packings[LISTS];
    find_packings(measures->ranges, !batch->lengths, packings);
    uint8_t ranges[(HEAD_FIELDS + MAX_FIELDS) * RANGE_BYTES], *ranges_end = ranges;
    Listing *listings[HEAD_FIELDS + MAX_FIELDS];
    uint64_t ranged = 0;
    for (int f = 0; f < batch->fields; f++) {
        int list = f >= HEAD_FIELDS;
        Range range = measures->ranges[list].of[f - first_field(list)];
        if (range.least || range.greatest) {
            ranged |= (uint64_t)1 << f;
            ranges_end = put_number(put_number(ranges_end, range.least), range.greatest);
        }
        size_t bytes = batch->columns[f].texts ? batch->columns[f].texts->count * sizeof(Listing) : 0;
        listings[f] = memset(scratch, 0, bytes);
        scratch += bytes;
    }
    int64_t head_stride = packings[HEADS].stride, body_stride = packings[BODIES].stride;
    for (int64_t block = 0; block < batch->block_count; block++) {
        cursors[block] = (Cursor){0};
        if (!ends[block]) continue;
        uint8_t *heads = ends[block] + sizeof(SegmentHeader) + (ranges_end - ranges);
        uint8_t *bodies = heads + measures->shares[block].counts[HEADS] * head_stride + PADDING;
        cursors[block] = (Cursor){heads, bodies};
    }
    assign_out(batch, &packings[HEADS], &packings[BODIES], scratch, cursors);

    for (int64_t block = 0; block < batch->block_count; block++) {
        if (!cursors[block].heads) continue;
        const int64_t *counts = measures->shares[block].counts;
        Cursor last = cursors[block];
        Cursor first = {last.heads - counts[HEADS] * head_stride, last.bodies - counts[BODIES] * body_stride};
        memset(last.heads, 0, PADDING);
        uint8_t *texts = (uint8_t *)memset(last.bodies, 0, PADDING) + PADDING, *end = texts;
        for (int f = 0; f < batch->fields; f++) {
            int list = list_of(packings, f);
            if (batch->columns[f].texts && lists_all(batch, &batch->columns[f]))
                end = list_all_texts(&batch->columns[f], end);
            else if (batch->columns[f].texts)
                end = list_texts(&batch->columns[f], listings[f], block + 1, &packings[list], *place_of(packings, f),
                                 list == HEADS ? first.heads : first.bodies, counts[list], end);
        }
        SegmentHeader header = {counts[HEADS],     counts[BODIES], texts - first.heads,
                                batch->vocabulary, ranged,         batch->value_type, .are_single = !batch->lengths};
        if (batch->squeeze) try_squeezing(&header, packings, first, choices, scratch);
        memcpy(ends[block], &header, sizeof header);
        memcpy(ends[block] + sizeof header, ranges, ranges_end - ranges);
        memmove(first.heads + header.record_bytes, texts, end - texts);
        ends[block] = first.heads + header.record_bytes + (end - texts);
    }
    return OK;
}
