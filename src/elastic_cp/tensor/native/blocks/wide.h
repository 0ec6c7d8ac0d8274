/* Loops that a compiler does not find, for processors with AVX-512's byte shuffles. Each caller has a plain
 * loop for other processors. */
#pragma once

#include "common.h"

enum { WIDE_STRIDE = 16, WIDE_SORTED = 1 << 10, WIDE_LANES = 16 };

#if defined(__x86_64__) && __GNUC__ >= 12
#define HAS_WIDE_CODE
PRIVATE extern bool is_wide;
#else
enum { is_wide = false };
#endif

/* The word at the start of each record. Fills up to a multiple of 8. */
PRIVATE void wide_load(const uint8_t *records, int64_t stride, int count, uint64_t *words);

/* Records of up to 8 bytes. Writes no others. */
PRIVATE void wide_store(const uint64_t *words, int64_t stride, int count, uint8_t *records);

/* `numbers` has room for WIDE_LANES more. */
PRIVATE void wide_sort(uint32_t *numbers, int count);

PRIVATE int wide_positions(const uint32_t *flags, int count, uint32_t *positions);

PRIVATE void wide_look_up(const uint32_t *table, const uint32_t *codes, int count, uint32_t *found);

/* Finds the flags that are not 0, and returns their number. `positions` has room for WIDE_LANES more. */
INLINE int positions_of(const uint32_t *flags, int count, uint32_t *restrict positions) {
    if (is_wide) return wide_positions(flags, count, positions);
    int found = 0;
    for (int i = 0; i < count; found += flags[i++] != 0) positions[found] = i;
    return found;
}

INLINE void look_up(const uint32_t *table, const uint32_t *codes, int count, uint32_t *restrict found) {
    if (is_wide) return wide_look_up(table, codes, count, found);
    for (int i = 0; i < count; i++) found[i] = table[codes[i]];
}

/* The word at the start of each of up to STRIP records. */
INLINE void load_strided(const uint8_t *from, int64_t stride, int count, uint64_t *restrict to) {
    if (stride == 4) /* the usual case, which as a constant is vectorised */
        for (int i = 0; i < count; i++) to[i] = ((const Unaligned32 *)from)[i];
    else if (is_wide && stride <= WIDE_STRIDE)
        wide_load(from, stride, count, to);
    else
        for (int i = 0; i < count; i++) to[i] = load(from + i * stride, 8);
}
