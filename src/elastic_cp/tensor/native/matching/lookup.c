/* The hash table behind lookup.py. `verify` checks the fit's dictionaries, so this is not their table. */
#include <stdint.h>
#include <string.h>

enum { LOOKAHEAD = 16 };

typedef struct {
    uint64_t key;
    int64_t number; /* the row plus one, or 0 in an empty slot */
} Slot;

/* An integer is its own key. A text's key is a hash, which other texts may share. */
typedef struct {
    int64_t count;
    const uint64_t *keys;
    const int64_t *offsets; /* NULL for integers */
    const uint8_t *text;
} Labels;

static inline uint64_t home_of(uint64_t key, uint64_t slot_count) {
    key *= 0x9e3779b97f4a7c15;
    key = (key ^ key >> 32) * 0xd6e8feb86659fd93;
    return (unsigned __int128)key * slot_count >> 64;
}

static inline int same_text(const Labels *a, int64_t i, const Labels *b, int64_t j) {
    int64_t length = a->offsets[i + 1] - a->offsets[i];
    return length == b->offsets[j + 1] - b->offsets[j] &&
           !memcmp(a->text + a->offsets[i], b->text + b->offsets[j], length);
}

/* The slot that holds the i-th of the labels `asked`, or the empty one where it belongs. */
static inline Slot *slot_of(Slot *slots, uint64_t slot_count, const Labels *known, const Labels *asked,
                            int64_t i) {
    if (i + LOOKAHEAD < asked->count)
        __builtin_prefetch(&slots[home_of(asked->keys[i + LOOKAHEAD], slot_count)]);
    uint64_t key = asked->keys[i];
    for (uint64_t at = home_of(key, slot_count);; at = at + 1 < slot_count ? at + 1 : 0) {
        Slot *slot = &slots[at];
        if (!slot->number) return slot;
        if (slot->key == key && (!known->offsets || same_text(known, slot->number - 1, asked, i))) return slot;
    }
}

/* The slots are zeroed, and outnumber the labels. */
void fill_slots(Slot *slots, int64_t slot_count, const Labels *known) {
    for (int64_t i = 0; i < known->count; i++)
        *slot_of(slots, slot_count, known, known, i) = (Slot){known->keys[i], i + 1};
}

/* For integers with few gaps: `numbers` has a place for each from `least` on. */
void find_dense_rows(const int64_t *numbers, uint64_t count, uint64_t least, const Labels *asked,
                     int64_t *restrict rows) {
    for (int64_t i = 0; i < asked->count; i++) {
        uint64_t place = asked->keys[i] - least;
        rows[i] = place < count ? numbers[place] - 1 : -1;
    }
}

/* An unknown label gets the row -1. */
void find_rows(Slot *slots, int64_t slot_count, const Labels *known, const Labels *asked,
               int64_t *restrict rows) {
    for (int64_t i = 0; i < asked->count; i++)
        rows[i] = slot_of(slots, slot_count, known, asked, i)->number - 1;
}
