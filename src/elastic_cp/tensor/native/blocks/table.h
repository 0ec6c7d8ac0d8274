/* A hash table that numbers labels in the order in which it meets them. */
#pragma once

#include "common.h"

/* Labels as labels.py holds them: `values` are the integers, or offsets into `text` if there is any. */
typedef struct {
    int64_t count;
    const int64_t *values;
    const uint8_t *text;
} Labels;

INLINE Text text_at(const Labels *labels, int64_t i) {
    return (Text){labels->text + labels->values[i], labels->values[i + 1] - labels->values[i]};
}

typedef struct __attribute__((packed)) {
    uint64_t hash;
    uint32_t number; /* the code plus one, or 0 in an empty slot */
} Slot;

typedef struct {
    bool is_text;
    int64_t count;
    uint64_t slot_count; /* a power of two */
    Slot *slots;
    uint64_t least;      /* 0, or somewhat below the first integer */
    uint32_t *small;     /* numbers of the integers from `least` on, which then need no hashing */
    Buffer values, text; /* as in Labels */
} Table;

PRIVATE Status table_open(Table *table, bool is_text);
PRIVATE void table_close(Table *table);

/* Each takes at most STRIP labels, and adds those that are new. */
PRIVATE Status table_add_integers(Table *table, const int64_t *labels, int count, uint32_t *codes);
PRIVATE Status table_add_texts(Table *table, const Text *labels, int count, uint64_t *hashes,
                               uint32_t *codes);
