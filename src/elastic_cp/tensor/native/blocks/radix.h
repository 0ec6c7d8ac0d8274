/* Sorts keys of one or more words, the first word being the most significant. */
#pragma once

#include "common.h"

enum { MAX_WORDS = 32 };

typedef struct {
    int words;
    int sorted_bits[MAX_WORDS]; /* how many of each word's top bits matter */
} KeyShape;

/* The keys agree in their top `agreed_bits`, and are left in any order. */
PRIVATE void sort_keys(const KeyShape *shape, int agreed_bits, uint64_t *keys, uint64_t *sorted, int64_t count);
