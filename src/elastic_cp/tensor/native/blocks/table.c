#include "table.h"

#include "wide.h"

enum {
    SMALL_LABELS = 1 << 16,
    FIRST_SLOTS = 1 << 11,
    LOOKAHEAD = 32,         /* a whole strip of prefetches at once overflows the processor's queue */
    CACHED_SLOTS = 1 << 15, /* up to here the table is kept sparse, and prefetching gains nothing */
};

Status table_open(Table *table, bool is_text) {
    *table = (Table){.is_text = is_text, .slot_count = FIRST_SLOTS};
    table->slots = allocate(FIRST_SLOTS * sizeof(Slot));
    if (!is_text) table->small = allocate(SMALL_LABELS * sizeof(uint32_t));
    if (!table->slots || !(is_text || table->small)) return NO_MEMORY;
    TRY(buffer_reserve(&table->values, sizeof(int64_t), 0));
    return buffer_reserve(&table->text, 0, 0);
}

void table_close(Table *table) {
    release(table->slots, table->slot_count * sizeof(Slot));
    release(table->small, SMALL_LABELS * sizeof(uint32_t));
    buffer_free(&table->values);
    buffer_free(&table->text);
    *table = (Table){0};
}

/* Makes room for a strip of new labels, so that the loops below need no checks. */
static Status make_room(Table *table) {
    uint64_t needed = table->count + STRIP;
    if (needed >= UINT32_MAX) return TOO_MANY_LABELS;
    TRY(buffer_reserve(&table->values, (needed + 1) * sizeof(int64_t), (table->count + 1) * sizeof(int64_t)));
    if (needed * (table->slot_count < CACHED_SLOTS ? 8 : 2) <= table->slot_count) return OK;

    uint64_t slot_count = table->slot_count * (table->slot_count < CACHED_SLOTS ? 4 : 2);
    Slot *slots = allocate(slot_count * sizeof(Slot));
    if (!slots) return NO_MEMORY;
    for (Slot *old = table->slots; old < table->slots + table->slot_count; old++) {
        if (!old->number) continue;
        uint64_t at = old->hash & (slot_count - 1);
        while (slots[at].number) at = (at + 1) & (slot_count - 1);
        slots[at] = *old;
    }
    release(table->slots, table->slot_count * sizeof(Slot));
    table->slots = slots;
    table->slot_count = slot_count;
    return OK;
}

/* The first slot from `at` on that is empty or has this hash. */
INLINE Slot *probe(const Table *table, uint64_t at, uint64_t hash) {
    for (;; at++) {
        Slot *slot = &table->slots[at & (table->slot_count - 1)];
        if (slot->hash == hash || !slot->number) return slot;
    }
}

INLINE void prefetch_slot(const Table *table, uint64_t hash) {
    __builtin_prefetch(&table->slots[hash & (table->slot_count - 1)].number);
}

INLINE uint32_t number_of_integer(Table *table, int64_t label, uint64_t hash) {
    Slot *slot = probe(table, hash, hash);
    if (!slot->number) {
        ((int64_t *)table->values.data)[table->count] = label;
        *slot = (Slot){hash, ++table->count};
    }
    return slot->number;
}

VECTORISED Status table_add_integers(Table *table, const int64_t *labels, int count,
                                     uint32_t *restrict codes) {
    TRY(make_room(table));
    if (!table->count && count) table->least = (uint64_t)labels[0] < SMALL_LABELS ? 0 : (uint64_t)labels[0] - SMALL_LABELS / 2;
    uint64_t any_bits = 0, least = table->least;
    for (int i = 0; i < count; i++) any_bits |= labels[i] - least;
    if (any_bits < SMALL_LABELS) {
        uint32_t *small = table->small, greatest = 0;
        uint32_t places[STRIP];
        for (int i = 0; i < count; i++) places[i] = labels[i] - least;
        look_up(small, places, count, codes);
        for (int i = 0; i < count; i++) codes[i]--;
        for (int i = 0; i < count; i++) greatest = codes[i] > greatest ? codes[i] : greatest;
        for (int i = 0; greatest == UINT32_MAX && i < count; i++) { /* Some label is new. */
            uint32_t *number = &small[labels[i] - least];
            if (!*number) *number = number_of_integer(table, labels[i], hash_integer(labels[i]));
            codes[i] = *number - 1;
        }
        return OK;
    }
    uint64_t hashes[STRIP];
    for (int i = 0; i < count; i++) hashes[i] = hash_integer(labels[i]);
    for (int i = -LOOKAHEAD; i < count; i++) {
        if (i + LOOKAHEAD < count) prefetch_slot(table, hashes[i + LOOKAHEAD]);
        if (i >= 0) codes[i] = number_of_integer(table, labels[i], hashes[i]) - 1;
    }
    return OK;
}

Status table_add_texts(Table *table, const Text *labels, int count, uint64_t *hashes, uint32_t *codes) {
    TRY(make_room(table));
    int64_t *offsets = table->values.data;
    size_t used = offsets[table->count], needed = used;
    for (int i = 0; i < count; i++) {
        hashes[i] = hash_text(labels[i]);
        prefetch_slot(table, hashes[i]);
        needed += labels[i].length;
    }
    TRY(buffer_reserve(&table->text, needed, used));
    uint8_t *text = table->text.data;
    Labels known = {.values = offsets, .text = text};

    /* A match is three dependent cache misses: slot, offset and text. Each is overlapped across the strip. */
    if (table->slot_count > CACHED_SLOTS) {
        for (int i = 0; i < count; i++) {
            uint32_t number = probe(table, hashes[i], hashes[i])->number;
            codes[i] = number ? number - 1 : 0;
            __builtin_prefetch(&offsets[codes[i]]);
        }
        for (int i = 0; i < count; i++) __builtin_prefetch(text + offsets[codes[i]]);
    }
    for (int i = 0; i < count; i++) {
        Slot *slot = probe(table, hashes[i], hashes[i]);
        while (slot->number && !same_text(labels[i], text_at(&known, slot->number - 1)))
            slot = probe(table, slot - table->slots + 1, hashes[i]);
        if (!slot->number) {
            memcpy(text + offsets[table->count], labels[i].bytes, labels[i].length);
            offsets[table->count + 1] = offsets[table->count] + labels[i].length;
            *slot = (Slot){hashes[i], ++table->count};
        }
        codes[i] = slot->number - 1;
    }
    return OK;
}
