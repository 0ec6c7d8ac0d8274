/* A label's slot follows the size of its hash. So a list in the order of its hashes walks through the table once, and
 * the table ends nearly sorted. */
#include "merge.h"

#include "rows.h"

enum { SLOTS_A_LABEL = 2, LONGEST_PROBE = 1 << 10 };

INLINE bool is_same(const Hashed *a, const Hashed *b) { return a->hash == b->hash && same_text(a->text, b->text); }

/* Gives each label the place of the first that equals it. False if the hashes are uneven, or two labels share one. */
INLINE bool find_firsts(Hashed *labels, int64_t count, bool is_text, uint32_t *slots, uint32_t *restrict firsts) {
    uint64_t least = UINT64_MAX, greatest = 0;
    for (const Hashed *own = labels + 1; own <= labels + count; own++)
        least = own->hash < least ? own->hash : least, greatest = own->hash > greatest ? own->hash : greatest;
    int shift = larger(bits_for(greatest - least) - 31, 0);
    uint64_t scale = ((uint64_t)(SLOTS_A_LABEL * count) << 32) / (((greatest - least) >> shift) + 1);
    for (uint32_t i = 1; i <= count; i++) {
        uint64_t hash = labels[0].hash = labels[i].hash; /* An empty slot so ends the search too. */
        uint32_t *home = slots + (((hash - least) >> shift) * scale >> 32), *slot = home;
        while (labels[*slot].hash != hash)
            if (++slot == home + LONGEST_PROBE) return false;
        uint32_t first = firsts[i - 1] = *slot = *slot | i * !*slot;
        if (is_text && !same_text(labels[first].text, labels[i].text)) return false;
    }
    return true;
}

/* Leaves the places that the slots have at their start, in the order of their hashes, and returns how many they are. */
INLINE int64_t sort_slots(uint32_t *slots, int64_t slot_count, const Hashed *labels) {
    int64_t filled = 0;
    UNROLLED for (int64_t at = 0; at < slot_count; at++) slots[filled] = slots[at], filled += slots[at] != 0;
    for (int64_t i = 1, at; i < filled; i++) {
        uint32_t place = slots[i];
        for (at = i; at && labels[slots[at - 1]].hash > labels[place].hash; at--) slots[at] = slots[at - 1];
        slots[at] = place;
    }
    return filled;
}

static int compare(const void *one, const void *other) {
    const Hashed *a = *(const Hashed *const *)one, *b = *(const Hashed *const *)other;
    if (a->hash != b->hash) return a->hash < b->hash ? -1 : 1;
    int order = memcmp(a->text.bytes, b->text.bytes, smaller(a->text.length, b->text.length));
    return order ? order : (a->text.length > b->text.length) - (a->text.length < b->text.length);
}

/* Does what those two do, for any hashes. `order` has room for all labels. */
static int64_t sort_slowly(const Hashed *labels, int64_t count, const Hashed **order, uint32_t *distinct, uint32_t *firsts) {
    int64_t found = 0;
    for (int64_t i = 0; i < count; i++) order[i] = labels + 1 + i;
    qsort(order, count, sizeof *order, compare);
    for (int64_t i = 0; i < count; i++) {
        if (!i || !is_same(order[i - 1], order[i])) distinct[found++] = order[i] - labels;
        firsts[order[i] - labels - 1] = distinct[found - 1];
    }
    return found;
}

Status merge_hashed(Hashed *labels, int64_t count, Buffer *scratch, uint32_t *rows, Merged *merged) {
    if (!count) return OK;
    if (count >= 1 << 30) return TOO_MANY_LABELS;
    int64_t slot_count = SLOTS_A_LABEL * count + LONGEST_PROBE;
    const Hashed **order;
    SCRATCH(order, scratch, count + slot_count / 2);
    uint32_t *slots = memset(order + count, 0, slot_count * sizeof *slots), *row_by_place = (uint32_t *)order;
    int64_t found = find_firsts(labels, count, merged->text, slots, rows) ? sort_slots(slots, slot_count, labels)
                                                                          : sort_slowly(labels, count, order, slots, rows);
    int64_t *values = merged->values + merged->count;
    for (int64_t row = 0; row < found; row++) {
        Text own = labels[slots[row]].text;
        row_by_place[slots[row]] = row;
        if (merged->text)
            memcpy(merged->text + values[row], own.bytes, own.length), values[row + 1] = values[row] + own.length;
        else
            memcpy(values + row, own.bytes, sizeof *values);
    }
    UNROLLED for (int64_t i = 0; i < count; i++) rows[i] = row_by_place[rows[i]];
    merged->count += found;
    return OK;
}

/* For lists that have `all` labels. The first of the `merged` values is 0. */
Status merge_labels(const Labels *lists, int64_t count, int64_t all, uint32_t *rows, Merged *merged) {
    Buffer scratch = {0};
    Hashed *labels = malloc((all + 1) * sizeof *labels), *next = labels;
    if (!labels) return NO_MEMORY;
    for (const Labels *list = lists; list < lists + count; list++)
        for (int64_t i = 0; i < list->count; i++) *++next = hashed_at(list, i);
    Status status = merge_hashed(labels, all, &scratch, rows, merged);
    buffer_free(&scratch), free(labels);
    return status;
}
