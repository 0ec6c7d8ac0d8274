/* Numbers that are packed side by side in so many bits each, the first in the lowest. */
#pragma once

#include "wide.h"

enum { NARROW_BITS = 30 };

/* Unpacks eight numbers at a time, beginning at bit `first` of the first byte, as far as vectors can be read
 * within `bytes`. Returns how many that were, which may be none, or fill `count` up to a multiple of 8. */
INLINE int64_t unpack_by_eights(const uint8_t *data, int64_t bytes, uint32_t first, uint32_t bits, int64_t count,
                                uint32_t *restrict numbers) {
    if (vector_bits && bits <= WIDE_UNPACKED_BITS) return wide_unpack(data, bytes, first, bits, count, numbers);
    int64_t i = 0;
#ifndef __clang__
    typedef uint32_t __attribute__((vector_size(32), aligned(1), may_alias)) Eight;
    Eight at = (Eight){0, 1, 2, 3, 4, 5, 6, 7} * bits + first;
    for (; bits <= NARROW_BITS && i < count && bytes >= 32; i += 8, data += bits, bytes -= bits) {
        Eight words = *(const Eight *)data;
        Eight low = __builtin_shuffle(words, at / 32), high = __builtin_shuffle(words, at / 32 + 1);
        *(Eight *)(numbers + i) = (low >> at % 32 | high << 1 << (31 - at % 32)) & (uint32_t)low_bits(bits);
    }
#endif
    return i;
}
