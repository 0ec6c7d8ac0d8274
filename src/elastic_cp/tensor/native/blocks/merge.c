/* Merges lists of labels whose hashes are spread evenly over one range, as those of a bucket's tiles are.
 *
 * A label's slot follows the size of its hash. So a list in the order of its hashes walks through the table once, and
 * the table ends nearly sorted. */
#include "table.h"
#include "wide.h"

enum { SLOTS_A_LABEL = 2, LONGEST_PROBE = 1 << 10 };

typedef struct {
    uint64_t hash;
    Text text; /* An integer is at `bytes`, and needs no comparing, since no two share a hash. */
} Distinct;

Status labels_hash(const Labels *labels, uint64_t *hashes);

/* Numbers the labels as they come, from 1. Returns 0 if the hashes are uneven, or two labels share one. */
INLINE int64_t find_distinct(const Labels *lists, int64_t count, const uint64_t *hashes, int64_t all, uint32_t *slots,
                             Distinct *distinct, uint32_t *restrict numbers) {
    uint64_t least = UINT64_MAX, greatest = 0;
    for (int64_t i = 0; i < all; i++)
        least = hashes[i] < least ? hashes[i] : least, greatest = hashes[i] > greatest ? hashes[i] : greatest;
    int shift = larger(bits_for(greatest - least) - 31, 0);
    uint64_t scale = ((uint64_t)(SLOTS_A_LABEL * all) << 32) / (((greatest - least) >> shift) + 1);
    uint32_t found = 0;
    for (const Labels *list = lists; list < lists + count; hashes += list->count, numbers += list++->count) {
        Labels labels = *list;
        for (int64_t i = 0; i < labels.count; i++) {
            uint32_t *home = slots + (((hashes[i] - least) >> shift) * scale >> 32), *slot = home;
            Text text = labels.text ? text_at(&labels, i) : (Text){(const uint8_t *)(labels.values + i), 8};
            distinct[0].hash = hashes[i]; /* An empty slot so ends the search too. */
            while (distinct[*slot].hash != hashes[i])
                if (++slot == home + LONGEST_PROBE) return 0;
            uint32_t number = *slot | (found + 1) * !*slot;
            distinct[found + 1] = (Distinct){hashes[i], text};
            found += !*slot, numbers[i] = *slot = number;
            if (labels.text && !same_text(distinct[number].text, text)) return 0;
        }
    }
    return found;
}

/* Leaves the distinct labels' numbers at the start of the slots, in the order of their hashes. */
INLINE void sort_slots(uint32_t *slots, int64_t slot_count, const Distinct *distinct) {
    int64_t filled = 0;
    for (int64_t at = 0; at < slot_count; at++) slots[filled] = slots[at], filled += slots[at] != 0;
    for (int64_t i = 1, at; i < filled; i++) {
        uint32_t number = slots[i];
        for (at = i; at && distinct[slots[at - 1]].hash > distinct[number].hash; at--) slots[at] = slots[at - 1];
        slots[at] = number;
    }
}

/* Writes the distinct labels in the order of their hashes, and gives each of the `all` labels its row among them.
 * `values` and `text` have room for all. It leaves `merged` at 0 where it cannot. */
VECTORISED Status merge_labels(const Labels *lists, int64_t count, int64_t all, uint32_t *rows, int64_t *values,
                               uint8_t *text, int64_t *merged) {
    if (!all || all >= 1 << 30) return OK;
    int64_t slot_count = SLOTS_A_LABEL * all + LONGEST_PROBE;
    uint64_t *hashes = malloc(all * sizeof *hashes + (all + 2) * sizeof(Distinct) + slot_count * sizeof(uint32_t));
    if (!hashes) return NO_MEMORY;
    Distinct *distinct = (Distinct *)(hashes + all);
    uint32_t *slots = memset(distinct + all + 2, 0, slot_count * sizeof *slots);
    for (int64_t at = 0, first = 0; at < count; first += lists[at++].count) labels_hash(lists + at, hashes + first);
    int64_t found = *merged = find_distinct(lists, count, hashes, all, slots, distinct, rows);
    if (found) {
        uint32_t *row_by_number = (uint32_t *)hashes;
        sort_slots(slots, slot_count, distinct);
        values[0] = 0;
        for (int64_t row = 0; row < found; row++) {
            Text own = distinct[slots[row]].text;
            memcpy(text ? text + values[row] : (uint8_t *)(values + row), own.bytes, own.length);
            if (text) values[row + 1] = values[row] + own.length;
            row_by_number[slots[row]] = row;
        }
        UNROLLED for (int64_t i = 0; i < all; i++) rows[i] = row_by_number[rows[i]];
    }
    free(hashes);
    return OK;
}
