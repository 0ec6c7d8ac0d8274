/* Sorts keys of one or more words, the first word being the most significant. */
#pragma once

#include "common.h"

enum { MAX_WORDS = 5 /* eight indices of 32 bits, and a float64 */ };

typedef struct {
    int words;
    int sorted_bits[MAX_WORDS]; /* how many of each word's top bits matter */
} KeyShape;

/* `spare` is as large as `keys`. Returns whichever of the two holds the result. */
PRIVATE uint64_t *sort_keys(const KeyShape *shape, uint64_t *keys, uint64_t *spare, int64_t count);
