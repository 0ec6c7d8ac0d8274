/* Loops for AVX2 and AVX-512 that a compiler does not find. Each has a plain one for other processors. */
#pragma once

#include "common.h"

enum { WIDE_STRIDE = 16, WIDE_SORTED = 1 << 10, WIDE_LANES = 16, WIDE_SORT_SPARE = 8 * WIDE_LANES };

#if defined(__x86_64__) && __GNUC__ >= 12
#define HAS_WIDE_CODE
PRIVATE extern int vector_bits; /* 512 with AVX-512 and its byte shuffles, 256 with AVX2, or else 0 */
#else
enum { vector_bits = 0 };
#endif

/* The word at the start of each record. Fills up to a multiple of 8. */
PRIVATE void wide_load(const uint8_t *records, int64_t stride, int count, uint64_t *words);

/* Records of up to 8 bytes. Writes no others. */
PRIVATE void wide_store(const uint64_t *words, int64_t stride, int count, uint8_t *records);

/* As `unpack_by_eights` in bits.h, for numbers that lie within four bytes wherever they begin. */
enum { WIDE_UNPACKED_BITS = 25 };
PRIVATE int64_t wide_unpack(const uint8_t *data, int64_t bytes, uint32_t first, uint32_t bits, int64_t count, uint32_t *numbers);

/* Sorts up to WIDE_SORTED numbers, which may be in place. Both lists have room for WIDE_SORT_SPARE more. */
PRIVATE void wide_sort(const uint32_t *numbers, int count, uint32_t *sorted);

/* Gives each place a bit that says whether the lists differ there. It reads up to a multiple of WIDE_LANES. */
PRIVATE void wide_differing(const uint32_t *one, const uint32_t *other, int64_t count, uint8_t *bits);

/* Takes the numbers whose bits are set, or without `numbers` their places, and returns how many they are. It may work
 * in place. Both lists have room for WIDE_LANES more. */
PRIVATE int64_t wide_chosen(const uint32_t *numbers, const uint8_t *bits, int64_t count, uint32_t *chosen);

PRIVATE int wide_positions(const uint32_t *flags, int count, uint32_t *positions);

PRIVATE void wide_look_up(const uint32_t *table, const uint32_t *codes, int count, uint32_t *found);

/* In a table of up to WIDE_LANES. Both lists have room up to a multiple of 8. */
PRIVATE void wide_look_up_few(const uint32_t *table, int size, const uint32_t *codes, int count, uint32_t *found);

/* Writes three fields of each key side by side, for as many keys as whole vectors allow, and returns that number. */
PRIVATE int wide_spread_three(const uint32_t *keys, const uint32_t *shifts, const uint32_t *masks, int count, uint16_t *fields);

/* Joins two words of hexadecimal digits into one, for a multiple of 4 texts, and adds the kinds of their letters to
 * `kinds`. Bytes outside the masks are 0. Returns false at another letter. */
enum { UPPER_LETTER = 2, LOWER_LETTER = 4 };
PRIVATE bool wide_join_digits(const uint64_t (*letters)[STRIP], const uint64_t *masks, int count, uint64_t *joined,
                              uint64_t *kinds);

/* Finds the flags that are not 0, and returns their number. `positions` has room for WIDE_LANES more. */
INLINE int positions_of(const uint32_t *flags, int count, uint32_t *restrict positions) {
    if (vector_bits) return wide_positions(flags, count, positions);
    int found = 0;
    for (int i = 0; i < count; found += flags[i++] != 0) positions[found] = i;
    return found;
}

INLINE void look_up(const uint32_t *table, const uint32_t *codes, int count, uint32_t *restrict found) {
    if (vector_bits == 512) return wide_look_up(table, codes, count, found);
    UNROLLED for (int i = 0; i < count; i++) found[i] = table[codes[i]];
}

/* The same in a table of so many, which is quicker if that fits a vector. */
INLINE void look_up_below(const uint32_t *table, int64_t size, const uint32_t *codes, int count, uint32_t *restrict found) {
    if (vector_bits && size <= WIDE_LANES) return wide_look_up_few(table, size, codes, count, found);
    look_up(table, codes, count, found);
}

/* The word at the start of each of up to STRIP records. */
INLINE void load_strided(const uint8_t *from, int64_t stride, int count, uint64_t *restrict to) {
    if (stride == 4) /* the usual case, which as a constant is vectorised */
        for (int i = 0; i < count; i++) to[i] = ((const Unaligned32 *)from)[i];
    else if (stride == 8)
        memcpy(to, from, 8 * count);
    else if (stride == 16)
        for (int64_t i = 0; i < count; i++) to[i] = load(from + 16 * i, 8);
    else if (vector_bits == 512 && stride <= WIDE_STRIDE)
        wide_load(from, stride, count, to);
    else
        UNROLLED for (int i = 0; i < count; i++) to[i] = load(from + i * stride, 8);
}
