#include "wide.h"

#ifdef HAS_WIDE_CODE
#include <immintrin.h>

#define WIDE __attribute__((target("avx512f,avx512bw,avx512vbmi,bmi2,popcnt")))

bool is_wide;

/* Tests turn it off, to reach the plain loops. */
Status wide_allow(int64_t is_allowed) {
    __builtin_cpu_init();
    is_wide = is_allowed && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vbmi");
    return OK;
}

__attribute__((constructor)) static void allow_at_first(void) { wide_allow(true); }

WIDE INLINE uint64_t first_lanes(int64_t count) { return _bzhi_u64(UINT64_MAX, smaller(larger(count, 0), 64)); }

WIDE INLINE __m512i lane_numbers(void) { return _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15); }

WIDE void wide_load(const uint8_t *records, int64_t stride, int count, uint64_t *words) {
    __m512i starts = _mm512_mullo_epi32(_mm512_srli_epi32(lane_numbers(), 1), _mm512_set1_epi8(stride));
    __m512i order = _mm512_add_epi8(starts, _mm512_set1_epi64(0x0706050403020100));
    int64_t left = (count - 1) * stride + 8, i = 0;
    for (; i < count && left >= 128; i += 8, records += 8 * stride, left -= 8 * stride)
        _mm512_storeu_si512(words + i, _mm512_permutex2var_epi8(_mm512_loadu_si512(records), order,
                                                                _mm512_loadu_si512(records + 64)));
    for (; i < count; i += 8, records += 8 * stride, left -= 8 * stride) {
        __m512i low = _mm512_maskz_loadu_epi8(first_lanes(left), records);
        __m512i high = _mm512_maskz_loadu_epi8(first_lanes(left - 64), records + 64);
        _mm512_storeu_si512(words + i, _mm512_permutex2var_epi8(low, order, high));
    }
}

WIDE void wide_store(const uint64_t *words, int64_t stride, int count, uint8_t *records) {
    if (!stride) return;
    uint8_t sources[64];
    uint16_t inverse = 1024 / (uint16_t)stride + 1;
    for (uint16_t at = 0; at < 64; at++) sources[at] = at + ((uint16_t)(at * inverse) >> 10) * (uint16_t)(8 - stride);
    __m512i order = _mm512_loadu_si512(sources);
    for (int i = 0; i < count; i += 8)
        _mm512_mask_storeu_epi8(records + i * stride, first_lanes(smaller(8, count - i) * stride),
                                _mm512_permutexvar_epi8(order, _mm512_loadu_si512(words + i)));
}

WIDE int wide_positions(const uint32_t *flags, int count, uint32_t *positions) {
    int found = 0;
    for (int i = 0; i < count; i += WIDE_LANES) {
        __m512i some = _mm512_maskz_loadu_epi32(first_lanes(count - i), flags + i);
        __mmask16 are_set = _mm512_test_epi32_mask(some, some);
        __m512i all = _mm512_add_epi32(lane_numbers(), _mm512_set1_epi32(i));
        _mm512_storeu_si512(positions + found, _mm512_mask_compress_epi32(all, are_set, all));
        found += __builtin_popcount(are_set);
    }
    return found;
}

/* The instruction takes signed places, so they are counted from the middle of all that 32 bits can reach. */
WIDE void wide_look_up(const uint32_t *table, const uint32_t *codes, int count, uint32_t *found) {
    const void *middle = (const void *)((uintptr_t)table + (sizeof *table << 31));
    for (int i = 0; i < count; i += WIDE_LANES) {
        __mmask16 lanes = first_lanes(count - i);
        __m512i places = _mm512_xor_si512(_mm512_maskz_loadu_epi32(lanes, codes + i), _mm512_set1_epi32(INT32_MIN));
        _mm512_mask_storeu_epi32(found + i, lanes, _mm512_mask_i32gather_epi32(places, lanes, places, middle, 4));
    }
}

/* Each lane gets the number of the one whose place differs in `bits`. */
WIDE INLINE __m512i partners(__m512i numbers, int bits) {
    return _mm512_permutexvar_epi32(_mm512_xor_si512(lane_numbers(), _mm512_set1_epi32(bits)), numbers);
}

WIDE INLINE __m512i in_order_with(__m512i numbers, int bits) {
    __m512i others = partners(numbers, bits);
    __mmask16 are_later = bits >= 8 ? 0xff00 : bits >= 4 ? 0xf0f0 : bits >= 2 ? 0xcccc : 0xaaaa;
    enum { EXCLUSIVE_OR = 0x96 }; /* of both and the smaller, which gives the greater */
    return _mm512_mask_ternarylogic_epi32(_mm512_min_epu32(numbers, others), are_later, numbers, others, EXCLUSIVE_OR);
}

/* Batcher's bitonic sort, in the form in which every comparison puts the smaller first. So the vectors that are
 * lacking to a power of two can be left out. */
WIDE void wide_sort(uint32_t *numbers, int count) {
    __m512i_u *all = (__m512i_u *)numbers;
    int vectors = (count + WIDE_LANES - 1) / WIDE_LANES;
    for (int i = 0; i < vectors; i++) {
        __m512i some = _mm512_mask_loadu_epi32(_mm512_set1_epi32(-1), first_lanes(count - i * WIDE_LANES), all + i);
        some = in_order_with(in_order_with(in_order_with(some, 1), 3), 1);
        some = in_order_with(in_order_with(in_order_with(some, 7), 2), 1);
        all[i] = in_order_with(in_order_with(in_order_with(in_order_with(some, 15), 4), 2), 1);
    }
    for (int half = 1; half < vectors; half *= 2) {
        for (int later = half; later < vectors; later = (later + 1) | half) {
            __m512i one = all[later ^ (2 * half - 1)], other = partners(all[later], 15);
            all[later ^ (2 * half - 1)] = _mm512_min_epu32(one, other);
            all[later] = partners(_mm512_max_epu32(one, other), 15);
        }
        for (int gap = half / 2; gap; gap /= 2)
            for (int later = gap; later < vectors; later = (later + 1) | gap) {
                __m512i one = all[later ^ gap], other = all[later];
                all[later ^ gap] = _mm512_min_epu32(one, other), all[later] = _mm512_max_epu32(one, other);
            }
        for (int i = 0; i < vectors; i++)
            all[i] = in_order_with(in_order_with(in_order_with(in_order_with(all[i], 8), 4), 2), 1);
    }
}
#else
Status wide_allow(int64_t is_allowed) { return OK; }
#endif
