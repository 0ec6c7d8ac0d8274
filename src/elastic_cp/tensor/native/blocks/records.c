/* The loops behind shuffle.py. */
#include "records.h"

#include "table.h"

Packing packing_of(const Field *fields, int count) {
    Packing packing = {.words = 1};
    int used = 0; /* bits of the last word */
    for (int f = 0; f < count; f++) {
        int bits = fields[f].bits;
        if (used + bits > 64) {
            packing.offsets[packing.words] = packing.offsets[packing.words - 1] + (used + 7) / 8;
            packing.words++;
            used = 0;
        }
        packing.places[f] = (Place){packing.words - 1, bits ? used : 0, low_bits(bits), fields[f].base};
        used += bits;
    }
    packing.stride = packing.offsets[packing.words - 1] + (used + 7) / 8;
    return packing;
}

Status records_stride(const Field *fields, int64_t count, int64_t *stride) {
    *stride = packing_of(fields, count).stride;
    return OK;
}

/* Items of 4 bytes are signed. That does not matter to a field, which keeps only their low bits. */
typedef struct {
    const void *items;
    int64_t item_bytes;
} Column;

INLINE int64_t item_at(const void *items, int item_bytes, int64_t i) {
    if (item_bytes == 1) return ((const uint8_t *)items)[i];
    if (item_bytes == 2) return ((const uint16_t *)items)[i];
    return item_bytes == 4 ? ((const int32_t *)items)[i] : ((const int64_t *)items)[i];
}

INLINE void put_items(Place place, Words words, const uint8_t *restrict items, int item_bytes, int count) {
    for (int i = 0; i < count; i++) put_field(place, words, i, item_at(items, item_bytes, i));
}

VECTORISED Status records_pack(const Column *columns, const Field *fields, int64_t field_count, int64_t rows,
                               uint8_t *records) {
    Packing packing = packing_of(fields, field_count);
    Words words;
    for (int64_t start = 0; start < rows; start += TILE) {
        int count = smaller(TILE, rows - start);
        clear_words(&packing, count, words);
        for (int f = 0; f < field_count; f++) {
            const uint8_t *items = (const uint8_t *)columns[f].items + start * columns[f].item_bytes;
            switch (columns[f].item_bytes) { /* constants let the compiler vectorise */
                case 1: put_items(packing.places[f], words, items, 1, count); break;
                case 2: put_items(packing.places[f], words, items, 2, count); break;
                case 4: put_items(packing.places[f], words, items, 4, count); break;
                default: put_items(packing.places[f], words, items, 8, count);
            }
        }
        store_words(&packing, words, count, records + start * packing.stride);
    }
    return OK;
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
Status records_group(const Column *column, uint32_t *parts, int64_t rows, int64_t *slices, uint32_t *lengths,
                     int64_t *groups) {
    int64_t *ends = slices, start = 0;
    if (parts)
        *groups = find_ends(column->items, column->item_bytes, parts, rows, ends);
    else if (column->item_bytes == 4)
        *groups = find_ends(column->items, 4, NULL, rows, ends);
    else
        *groups = find_ends(column->items, 8, NULL, rows, ends);
    for (int64_t group = 0; group < *groups; start += lengths[group++]) {
        lengths[group] = ends[group] - start;
        slices[group] = item_at(column->items, column->item_bytes, start);
        if (parts) parts[group] = parts[start];
    }
    return OK;
}

VECTORISED Status records_scatter(const Field *head_fields, int64_t groups, const int64_t *slices,
                                  const uint32_t *lengths, const uint32_t *destinations, const uint8_t *bodies,
                                  int64_t body_stride, Cursor *cursors) {
    Packing packing = packing_of(head_fields, HEAD_FIELDS);
    Words words;
    for (int64_t start = 0; start < groups; start += TILE) {
        int count = smaller(TILE, groups - start);
        clear_words(&packing, count, words);
        for (int i = 0; i < count; i++) put_field(packing.places[SLICE], words, i, slices[start + i]);
        for (int i = 0; i < count; i++) put_field(packing.places[LENGTH], words, i, lengths[start + i]);
        for (int i = 0; i < count; i++) {
            Cursor *cursor = &cursors[destinations[start + i]], at = *cursor;
            int64_t bytes = lengths[start + i] * body_stride;
            bodies += bytes;
            if (!at.heads) continue;
            *cursor = (Cursor){at.heads + packing.stride, at.bodies + bytes};
            /* The processor follows only a few streams by itself. */
            __builtin_prefetch(at.heads + 64, 1);
            __builtin_prefetch(at.bodies + 64, 1);
            store_record(&packing, words, i, at.heads);
            if (bytes <= 8)
                memcpy(at.bodies, bodies - bytes, 8);
            else
                memcpy(at.bodies, bodies - bytes, bytes);
        }
    }
    return OK;
}

/* Adds each destination's groups and rows to its two counts. */
Status records_count(const uint32_t *destinations, const uint32_t *lengths, int64_t groups,
                     int64_t (*counts)[2]) {
    for (int64_t i = 0; i < groups; i++) {
        counts[destinations[i]][0]++;
        counts[destinations[i]][1] += lengths[i];
    }
    return OK;
}

Status records_value_type(const double *values, int64_t count, int64_t *type) {
    int widest = *type;
    for (int64_t i = 0; i < count && widest < FLOAT64; i++) widest = type_for(values[i], widest);
    *type = widest;
    return OK;
}

typedef struct {
    uint32_t chunk_number; /* of the last chunk that used the label, counting from 1 */
    uint32_t code;         /* in that chunk */
} Sighting;

/* Appends the labels that one field of a chunk uses to `out`, and renumbers the field to match. */
static uint8_t *list_texts(const Labels *labels, Sighting *sightings, uint32_t chunk_number,
                           const Packing *packing, int field, uint8_t *records, int64_t rows, uint8_t *out) {
    uint8_t *header = out;
    uint32_t listed = 0;
    Place place = packing->places[field];
    Words words;
    out += sizeof listed;
    for (int64_t start = 0; start < rows; start += TILE, records += TILE * packing->stride) {
        int count = smaller(TILE, rows - start), new_count = 0;
        uint32_t codes[TILE], new_codes[TILE];
        load_words(packing, records, count, words);
        for (int i = 0; i < count; i++) {
            codes[i] = get_field(place, words, i);
            __builtin_prefetch(&sightings[codes[i]]);
            __builtin_prefetch(&labels->values[codes[i]]);
        }
        for (int i = 0; i < count; i++) {
            Sighting *sighting = &sightings[codes[i]];
            if (sighting->chunk_number != chunk_number) {
                *sighting = (Sighting){chunk_number, listed++};
                new_codes[new_count++] = codes[i];
                __builtin_prefetch(text_at(labels, codes[i]).bytes);
            }
            words[place.word][i] ^= (uint64_t)(codes[i] ^ sighting->code) << place.shift;
        }
        store_words(packing, words, count, records);
        for (int i = 0; i < new_count; i++) {
            Text text = text_at(labels, new_codes[i]);
            *out++ = smaller(text.length, UINT8_MAX);
            if (text.length >= UINT8_MAX) out = (uint8_t *)memcpy(out, &text.length, 4) + 4;
            out = (uint8_t *)memcpy(out, text.bytes, text.length) + text.length;
        }
    }
    memcpy(header, &listed, sizeof listed);
    return out;
}

/* Gives each chunk its own list of labels for each text mode, in the form that shuffle.Chunk describes.
 * `dictionaries` has NULL for integer modes, and `sightings` is zeroed room for all their labels. */
Status records_list_texts(const Labels *const *dictionaries, Sighting *sightings, const Field *fields,
                          int64_t modes, int64_t slice_mode, int64_t chunks, const Cursor *starts,
                          const int64_t (*counts)[2], uint8_t *texts, int64_t *text_ends) {
    uint8_t *out = texts;
    Packing head = packing_of(fields, HEAD_FIELDS), body = packing_of(fields + HEAD_FIELDS, modes);
    for (int64_t chunk = 0; chunk < chunks; chunk++) {
        Sighting *seen = sightings;
        for (int mode = 0; mode < modes; mode++) {
            const Labels *labels = dictionaries[mode];
            if (!labels) continue;
            if (mode == slice_mode)
                out = list_texts(labels, seen, chunk + 1, &head, SLICE, starts[chunk].heads, counts[chunk][0],
                                 out);
            else
                out = list_texts(labels, seen, chunk + 1, &body, body_field(mode, slice_mode),
                                 starts[chunk].bodies, counts[chunk][1], out);
            seen += labels->count;
        }
        text_ends[chunk] = out - texts;
    }
    return OK;
}
