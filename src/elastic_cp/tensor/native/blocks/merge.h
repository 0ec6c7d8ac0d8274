/* Merges labels whose hashes are spread evenly over one range, as those of a bucket's tiles are. */
#pragma once

#include "table.h"

typedef struct {
    uint64_t hash;
    Text text; /* An integer is at `bytes`, with a length of 0, since no two share a hash. */
} Hashed;

/* Labels as they are written, with room for those that may come. */
typedef struct {
    int64_t count, *values;
    uint8_t *text; /* or NULL */
} Merged;

INLINE Hashed hashed_at(const Labels *labels, int64_t i) {
    if (!labels->text) return (Hashed){hash_integer(labels->values[i]), {(const uint8_t *)(labels->values + i)}};
    return (Hashed){hash_text(text_at(labels, i)), text_at(labels, i)};
}

/* Appends the distinct ones of `count` labels in the order of their hashes, and gives each label its row among those.
 * `labels` begins with a spare one, which is not counted. */
PRIVATE Status merge_hashed(Hashed *labels, int64_t count, Buffer *scratch, uint32_t *rows, Merged *merged);
