/* The loops behind labels.py and Grid.parts. */
#include "parts.h"
#include "radix.h"
#include "table.h"

INLINE void hash_some(const Labels *labels, int64_t start, int64_t count, uint64_t *restrict hashes) {
    if (labels->text)
        for (int64_t i = 0; i < count; i++) hashes[i] = hash_text(text_at(labels, start + i));
    else
        for (int64_t i = 0; i < count; i++) hashes[i] = hash_integer(labels->values[start + i]);
}

VECTORISED Status labels_hash(const Labels *labels, uint64_t *hashes) {
    hash_some(labels, 0, labels->count, hashes);
    return OK;
}

/* Of the first and the last of one or more. */
Status labels_hash_ends(int64_t count, const int64_t *values, const uint8_t *text, uint64_t *hashes) {
    hash_some(&(Labels){count, values, text}, 0, 1, hashes);
    hash_some(&(Labels){count, values, text}, count - 1, 1, hashes + 1);
    return OK;
}

/* Makes each of `hashes` that of its row with one more column. */
VECTORISED Status labels_extend_hashes(uint64_t *restrict hashes, const uint64_t *more, int64_t count) {
    for (int64_t i = 0; i < count; i++) hashes[i] = hash_integer(hashes[i]) ^ more[i];
    return OK;
}

/* Finds where the chosen texts begin and end if they follow each other. */
Status labels_find_offsets(const Labels *labels, const int64_t *chosen, int64_t count, int64_t *restrict offsets) {
    for (int64_t i = 0, end = offsets[0] = 0; i < count; i++) {
        if ((uint64_t)chosen[i] >= (uint64_t)labels->count) return MALFORMED;
        offsets[i + 1] = end += text_at(labels, chosen[i]).length;
    }
    return OK;
}

/* Copies them to `text`. */
Status labels_take(const Labels *given, const int64_t *chosen, int64_t count, const int64_t *offsets, uint8_t *text) {
    Labels labels = *given;
    int64_t last_from = labels.values[labels.count] - COPIED_BYTES, last_to = offsets[count] - COPIED_BYTES;
    for (int64_t i = 0; i < count; i++) {
        int64_t from = labels.values[chosen[i]], to = offsets[i], length = offsets[i + 1] - to;
        if (from <= last_from && to <= last_to)
            copy_text(text + to, labels.text + from, length);
        else
            memcpy(text + to, labels.text + from, length);
    }
    return OK;
}

typedef struct {
    uint64_t hash, first;
} Distinct;

INLINE bool is_before(Text a, Text b) {
    int order = memcmp(a.bytes, b.bytes, smaller(a.length, b.length));
    return order ? order < 0 : a.length < b.length;
}

/* Lists the distinct labels, and gives each label the position of the first that equals it. A slot has a place in
 * the list plus one. The slots in use double with the list, so that they stay in the cache. */
VECTORISED static int64_t find_distinct(const Labels *given, uint32_t *slots, uint64_t most_slots, Distinct *distinct,
                                        uint32_t *restrict equals) {
    Labels labels = *given;
    uint64_t found = 0, mask = 0, hashes[STRIP];
    for (int64_t start = 0; start < labels.count; start += STRIP) {
        int count = smaller(STRIP, labels.count - start);
        if (4 * (found + count) > mask && mask + 1 < most_slots) {
            mask = smaller(larger(4 * (mask + 1), 1 << 15), most_slots) - 1;
            memset(slots, 0, (mask + 1) * sizeof *slots);
            for (uint64_t i = 0, at; i < found; slots[at & mask] = ++i)
                for (at = distinct[i].hash; slots[at & mask];) at++;
        }
        hash_some(&labels, start, count, hashes);
        for (int i = 0; i < count; i++) __builtin_prefetch(&slots[hashes[i] & mask]);
        for (int i = 0; i < count; i++)
            for (uint64_t at = hashes[i];; at++) {
                uint32_t *slot = &slots[at & mask];
                if (!*slot) {
                    distinct[found] = (Distinct){hashes[i], equals[start + i] = start + i}, *slot = ++found;
                    break;
                }
                Distinct other = distinct[*slot - 1];
                equals[start + i] = other.first;
                if (other.hash != hashes[i]) continue;
                if (!labels.text || same_text(text_at(&labels, other.first), text_at(&labels, start + i))) break;
            }
    }
    return found;
}

/* Finds where each distinct label first occurs, in the order of their hashes and then of their bytes, and each
 * label's place in that order. The slots are a power of two above the count, and `scratch` has two for each label. */
Status labels_in_hash_order(const Labels *labels, uint32_t *slots, int64_t slot_count, Distinct *scratch,
                            uint32_t *rows, int64_t *firsts, int64_t *count) {
    if (labels->count >= UINT32_MAX) return TOO_MANY_LABELS;
    int64_t found = *count = find_distinct(labels, slots, slot_count, scratch, rows);
    Distinct *sorted = scratch + found;
    uint64_t differing = 0;
    for (int64_t i = 0; i < found; i++) differing |= scratch[i].hash ^ scratch->hash;
    int agreed = 64 - bits_for(differing);
    sort_keys(&(KeyShape){2, {64}}, agreed, (uint64_t *)scratch, (uint64_t *)sorted, found);
    for (int64_t i = 0, at; i < found; firsts[at] = sorted[i++].first)
        for (at = i; at && sorted[at - 1].hash == sorted[i].hash; at--) {
            if (!is_before(text_at(labels, sorted[i].first), text_at(labels, firsts[at - 1]))) break;
            firsts[at] = firsts[at - 1];
        }
    for (int64_t i = 0; i < found; i++) slots[firsts[i]] = i;
    for (int64_t i = 0; i < labels->count; i++) rows[i] = slots[rows[i]];
    return OK;
}

/* A short text that was met lately, filled up with zeros. Finding it takes no branch on its length. */
typedef struct {
    uint64_t words[4]; /* The last ends in a byte of the length plus one, and two of the code. */
} Recent;

enum { RECENT_BYTES = 29, RECENT_CODES = 1 << 16, MOST_RECENT_BITS = 14 };

static Status add_texts(Table *table, Recent *recent, int bits, const Labels *labels, int64_t start, int count,
                        uint32_t *restrict codes) {
    static const uint8_t edge[2 * sizeof(Recent)] = {[0 ... sizeof(Recent) - 1] = 255};
    Text texts[STRIP];
    Recent keys[STRIP], *places[STRIP];
    uint64_t hashes[STRIP];
    uint32_t rows[STRIP], found[STRIP], missed = 0;
    int64_t last_start = table->count + count <= RECENT_CODES ? labels->values[labels->count] - (int64_t)sizeof(Recent) : -1;
    for (int i = 0; i < count; i++) {
        Text text = text_at(labels, start + i);
        Recent *place = NULL;
        if (text.length <= RECENT_BYTES && labels->values[start + i] <= last_start) {
            uint64_t words[4];
            for (int w = 0; w < 4; w++)
                words[w] = load(text.bytes + 8 * w, 8) & load(edge + sizeof(Recent) - text.length + 8 * w, 8);
            words[3] |= (text.length + 1) << 40;
            place = &recent[(fold(words[0] + 3 * words[2]) + words[1] + 5 * words[3]) * LENGTH_FACTOR >> (64 - bits)];
            uint64_t differs = (words[3] ^ place->words[3]) << 16;
            for (int w = 0; w < 3; w++) differs |= words[w] ^ place->words[w];
            codes[i] = place->words[3] >> 48;
            if (!differs) continue;
            keys[missed] = (Recent){{words[0], words[1], words[2], words[3]}};
        }
        texts[missed] = text, places[missed] = place, rows[missed++] = i;
    }
    if (missed) TRY(table_add_texts(table, texts, missed, hashes, found));
    for (uint32_t i = 0; i < missed; i++) {
        codes[rows[i]] = found[i];
        if (places[i]) *places[i] = keys[i], places[i]->words[3] |= (uint64_t)found[i] << 48;
    }
    return OK;
}

static Status encode(Table *table, Recent *recent, int bits, const Labels *labels, uint32_t *codes, int64_t *firsts) {
    for (int64_t start = 0; start < labels->count; start += STRIP) {
        int count = smaller(STRIP, labels->count - start);
        int64_t next_code = table->count;
        TRY(labels->text ? add_texts(table, recent, bits, labels, start, count, codes + start)
                         : table_add_integers(table, labels->values + start, count, codes + start));
        for (int64_t i = start; next_code < table->count; i++)
            if (codes[i] == next_code) firsts[next_code++] = i;
    }
    return OK;
}

/* Numbers the distinct labels, and notes where each first occurs. */
Status labels_encode(const Labels *labels, uint32_t *codes, int64_t *firsts, int64_t *distinct) {
    Table table;
    Status status = table_open(&table, labels->text != NULL);
    int bits = labels->text ? smaller(1 + bits_for(labels->count / 8), MOST_RECENT_BITS) : 0;
    Recent *recent = calloc((size_t)1 << bits, sizeof *recent);
    if (status == OK) status = recent ? encode(&table, recent, bits, labels, codes, firsts) : NO_MEMORY;
    free(recent);
    *distinct = table.count;
    table_close(&table);
    return status;
}

/* The slot of an index of `known` that has the text's position plus one, or else an empty one. */
INLINE uint64_t slot_for(Text text, const Labels *known, const uint32_t *slots, uint64_t mask) {
    uint64_t at = hash_text(text) & mask;
    while (slots[at] && !same_text(text, text_at(known, slots[at] - 1))) at = (at + 1) & mask;
    return at;
}

/* The slots are zeroed, a power of two, and more than the texts. */
Status labels_index(const Labels *known, uint32_t *slots, int64_t slot_count) {
    for (int64_t i = known->count; i > 0; i--) slots[slot_for(text_at(known, i - 1), known, slots, slot_count - 1)] = i;
    return OK;
}

Status labels_find(const Labels *known, const uint32_t *slots, int64_t slot_count, const Labels *sought,
                   int32_t *positions) {
    for (int64_t i = 0; i < sought->count; i++)
        positions[i] = slots[slot_for(text_at(sought, i), known, slots, slot_count - 1)] - 1;
    return OK;
}

VECTORISED Status labels_ranges_of(const uint64_t *hashes, int64_t count, int64_t range_count,
                                   uint32_t *restrict ranges) {
    for (int64_t i = 0; i < count; i++) ranges[i] = hash_range(hashes[i], range_count);
    return OK;
}

VECTORISED Status labels_parts_by_hash(const uint64_t *hashes, int64_t count, int64_t mode, int64_t part_count,
                                       uint32_t *restrict parts) {
    for (int64_t i = 0; i < count; i++) parts[i] = part_by_hash(hashes[i], mode, part_count);
    return OK;
}

/* Shorter text comes first, so that numbers written as text keep their order. */
INLINE bool is_below(const Labels *labels, int64_t i, const Labels *bounds, int64_t j) {
    if (!labels->text) return labels->values[i] < bounds->values[j];
    Text label = text_at(labels, i), bound = text_at(bounds, j);
    if (label.length != bound.length) return label.length < bound.length;
    return memcmp(label.bytes, bound.bytes, label.length) < 0;
}

Status labels_parts_by_range(const Labels *labels, const Labels *bounds, uint32_t *parts) {
    for (int64_t i = 0; i < labels->count; i++) {
        int64_t low = 0, high = bounds->count;
        while (low < high) {
            int64_t middle = (low + high) / 2;
            bool below = is_below(labels, i, bounds, middle);
            high = below ? middle : high;
            low = below ? low : middle + 1;
        }
        parts[i] = low;
    }
    return OK;
}
