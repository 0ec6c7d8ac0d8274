/* The loops behind shuffle.py. */
#include "records.h"

#include "table.h"

INLINE uint64_t item_at(const void *items, int item_bytes, int i) {
    if (item_bytes == 1) return ((const uint8_t *)items)[i];
    if (item_bytes == 2) return ((const uint16_t *)items)[i];
    return item_bytes == 4 ? ((const uint32_t *)items)[i] : ((const uint64_t *)items)[i];
}

INLINE void merge_items(const uint8_t *items, int item_bytes, int count, uint64_t base, int shift,
                        uint64_t *restrict words) {
    for (int i = 0; i < count; i++) words[i] |= (item_at(items, item_bytes, i) - base) << shift;
}

/* `offsets` has each word's place in a record, and the record's length. */
INLINE void write_records(uint64_t (*words)[TILE], const int64_t *restrict offsets, int word_count, int count,
                          const uint32_t *destinations, uint8_t **cursors) {
    for (int i = 0; i < count; i++) {
        uint8_t *record = cursors[destinations[i]];
        cursors[destinations[i]] = record + offsets[word_count];
        __builtin_prefetch(record + 96, 1); /* the processor follows only a few streams by itself */
        for (int w = 0; w < word_count; w++) memcpy(record + offsets[w], &words[w][i], 8);
    }
}

VECTORISED Status records_scatter(const Column *columns, const Field *fields, int64_t field_count,
                                  int64_t rows, const uint32_t *destinations, uint8_t **cursors) {
    /* Neighbouring fields are joined into words first, so that a record takes only a store or two. */
    uint64_t words[MAX_FIELDS][TILE];
    for (int64_t start = 0; start < rows; start += TILE) {
        int count = smaller(TILE, rows - start), word_count = 0;
        int64_t offsets[MAX_FIELDS + 1], offset = 0;
        for (int f = 0; f < field_count; offset += fields[f++].bytes) {
            if (!fields[f].bytes) continue;
            if (!word_count || offset + fields[f].bytes > offsets[word_count - 1] + 8) {
                memset(words[word_count], 0, sizeof words[0]);
                offsets[word_count++] = offset;
            }
            uint64_t *word = words[word_count - 1], base = fields[f].base;
            int shift = 8 * (offset - offsets[word_count - 1]);
            const uint8_t *items = (const uint8_t *)columns[f].items + start * columns[f].item_bytes;
            switch (columns[f].item_bytes) { /* constants let the compiler vectorise */
                case 1: merge_items(items, 1, count, base, shift, word); break;
                case 2: merge_items(items, 2, count, base, shift, word); break;
                case 4: merge_items(items, 4, count, base, shift, word); break;
                default: merge_items(items, 8, count, base, shift, word);
            }
        }
        offsets[word_count] = offset;
        switch (word_count) {
            case 1: write_records(words, offsets, 1, count, destinations + start, cursors); break;
            case 2: write_records(words, offsets, 2, count, destinations + start, cursors); break;
            default: write_records(words, offsets, word_count, count, destinations + start, cursors);
        }
    }
    return OK;
}

Status records_count(const uint32_t *destinations, int64_t rows, int64_t *counts) {
    for (int64_t i = 0; i < rows; i++) counts[destinations[i]]++;
    return OK;
}

/* Widens `bounds`, the least and the greatest so far. */
VECTORISED Status records_span(const int64_t *numbers, int64_t count, int64_t *bounds) {
    int64_t least = bounds[0], greatest = bounds[1];
    for (int64_t i = 0; i < count; i++) {
        least = numbers[i] < least ? numbers[i] : least;
        greatest = numbers[i] > greatest ? numbers[i] : greatest;
    }
    bounds[0] = least;
    bounds[1] = greatest;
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
static uint8_t *list_texts(const Labels *labels, Sighting *sightings, uint32_t chunk_number, uint8_t *field,
                           int64_t field_bytes, int64_t stride, int64_t rows, uint8_t *out) {
    uint8_t *header = out;
    uint32_t listed = 0;
    uint64_t mask = low_bits(8 * field_bytes);
    out += sizeof listed;
    for (int64_t start = 0; start < rows; start += TILE, field += TILE * stride) {
        int count = smaller(TILE, rows - start), new_count = 0;
        uint32_t codes[TILE], new_codes[TILE];
        for (int i = 0; i < count; i++) {
            codes[i] = load(field + i * stride, 8) & mask;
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
            for (int byte = 0; byte < field_bytes; byte++)
                field[i * stride + byte] = sighting->code >> 8 * byte;
        }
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
                          int64_t modes, int64_t chunks, uint8_t *const *records, const int64_t *rows,
                          uint8_t *texts, int64_t *text_ends) {
    uint8_t *out = texts;
    int64_t stride = record_bytes(fields, modes + 1);
    for (int64_t chunk = 0; chunk < chunks; chunk++) {
        Sighting *of_mode = sightings;
        for (int mode = 0; mode < modes; mode++) {
            if (!dictionaries[mode]) continue;
            out = list_texts(dictionaries[mode], of_mode, chunk + 1,
                             records[chunk] + record_bytes(fields, mode), fields[mode].bytes, stride,
                             rows[chunk], out);
            of_mode += dictionaries[mode]->count;
        }
        text_ends[chunk] = out - texts;
    }
    return OK;
}
