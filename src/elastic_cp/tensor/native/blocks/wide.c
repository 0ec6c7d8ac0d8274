#include "wide.h"

#ifdef HAS_WIDE_CODE
#include <immintrin.h>

#define AVX512 __attribute__((target("avx512f,avx512bw,avx512vbmi,bmi2,popcnt")))
#define AVX2 __attribute__((target("avx2,popcnt")))

int vector_bits;

typedef uint32_t __attribute__((vector_size(32), aligned(4), may_alias)) Eight;

static const uint32_t LANE_NUMBERS[WIDE_LANES] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
static uint8_t set_bits[256][8]; /* their places in each byte */

/* Tests lower it, to reach the other loops. */
Status wide_allow(int64_t most_bits) {
    bool has_avx512 = __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vbmi");
    vector_bits = smaller(most_bits, has_avx512 ? 512 : __builtin_cpu_supports("avx2") ? 256 : 0);
    return OK;
}

__attribute__((constructor)) static void prepare(void) {
    __builtin_cpu_init();
    wide_allow(MOST_VECTOR_BITS);
    for (int byte = 0; byte < 256; byte++)
        for (int left = byte, found = 0; left; left &= left - 1) set_bits[byte][found++] = __builtin_ctz(left);
}

AVX512 INLINE uint64_t first_lanes(int64_t count) { return _bzhi_u64(UINT64_MAX, smaller(larger(count, 0), 64)); }

AVX512 INLINE __m512i lane_numbers(void) { return _mm512_loadu_si512(LANE_NUMBERS); }

AVX512 void wide_load(const uint8_t *records, int64_t stride, int count, uint64_t *words) {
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

AVX512 void wide_store(const uint64_t *words, int64_t stride, int count, uint8_t *records) {
    if (!stride) return;
    uint8_t sources[64];
    uint16_t inverse = 1024 / (uint16_t)stride + 1;
    for (uint16_t at = 0; at < 64; at++) sources[at] = at + ((uint16_t)(at * inverse) >> 10) * (uint16_t)(8 - stride);
    __m512i order = _mm512_loadu_si512(sources);
    for (int i = 0; i < count; i += 8)
        _mm512_mask_storeu_epi8(records + i * stride, first_lanes(smaller(8, count - i) * stride),
                                _mm512_permutexvar_epi8(order, _mm512_loadu_si512(words + i)));
}

/* Each half of the vector has its own bytes, since shuffles across the halves are slow on AMD's processors. */
AVX2 int64_t wide_unpack(const uint8_t *data, int64_t bytes, uint32_t first, uint32_t bits, int64_t count, uint32_t *numbers) {
    uint32_t later = (first + 4 * bits) / 8;
    Eight at = (Eight){0, 1, 2, 3, 4, 5, 6, 7} * bits + first - (Eight){0, 0, 0, 0, 8, 8, 8, 8} * later;
    __m256i order = (__m256i)(at / 8 * 0x01010101 + 0x03020100);
    int64_t i = 0, end = bytes < 32 ? 0 : bytes >= count / 8 * bits + 32 ? count : smaller(count, (bytes - 32) / bits * 8 + 8);
    UNROLLED for (; i < end; i += 8, data += bits) {
        __m256i both = _mm256_loadu2_m128i((const void *)(data + later), (const void *)data);
        *(Eight *)(numbers + i) = (Eight)_mm256_shuffle_epi8(both, order) >> at % 8 & (uint32_t)low_bits(bits);
    }
    return i;
}

AVX512 static int positions_by_16(const uint32_t *flags, int count, uint32_t *positions) {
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

AVX2 static int positions_by_8(const uint32_t *flags, int count, uint32_t *positions) {
    int found = 0, i = 0;
    for (; i + 8 <= count; i += 8) {
        __m256i are_clear = _mm256_cmpeq_epi32(_mm256_loadu_si256((const void *)(flags + i)), _mm256_setzero_si256());
        uint8_t are_set = ~_mm256_movemask_ps((__m256)are_clear);
        __m256i places = _mm256_cvtepu8_epi32(_mm_loadl_epi64((const void *)set_bits[are_set]));
        _mm256_storeu_si256((void *)(positions + found), _mm256_add_epi32(places, _mm256_set1_epi32(i)));
        found += __builtin_popcount(are_set);
    }
    for (; i < count; found += flags[i++] != 0) positions[found] = i;
    return found;
}

int wide_positions(const uint32_t *flags, int count, uint32_t *positions) {
    return (vector_bits == 512 ? positions_by_16 : positions_by_8)(flags, count, positions);
}

AVX512 static void differing_by_16(const uint32_t *one, const uint32_t *other, int64_t count, uint8_t *bits) {
    for (int64_t i = 0; i < count; i += 16) {
        uint16_t differ = _mm512_cmpneq_epi32_mask(_mm512_loadu_si512(one + i), _mm512_loadu_si512(other + i));
        memcpy(bits + i / 8, &differ, 2);
    }
    if (count % 16) memcpy(bits + count / 16 * 2, &(uint16_t){load(bits + count / 16 * 2, 2) & low_bits(count % 16)}, 2);
}

AVX2 static void differing_by_8(const uint32_t *one, const uint32_t *other, int64_t count, uint8_t *bits) {
    for (int64_t i = 0; i < count; i += 8)
        bits[i / 8] = ~_mm256_movemask_ps((__m256)_mm256_cmpeq_epi32(_mm256_loadu_si256((const void *)(one + i)),
                                                                     _mm256_loadu_si256((const void *)(other + i))));
    if (count % 8) bits[count / 8] &= low_bits(count % 8);
}

void wide_differing(const uint32_t *one, const uint32_t *other, int64_t count, uint8_t *bits) {
    (vector_bits == 512 ? differing_by_16 : differing_by_8)(one, other, count, bits);
}

AVX512 static int64_t chosen_by_16(const uint32_t *numbers, const uint8_t *bits, int64_t count, uint32_t *chosen) {
    int64_t found = 0;
    __m512i places = lane_numbers();
    for (int64_t i = 0; i < count; i += 16, places = _mm512_add_epi32(places, _mm512_set1_epi32(16))) {
        uint32_t taken = load(bits + i / 8, 2);
        __m512i some = numbers ? _mm512_loadu_si512(numbers + i) : places;
        _mm512_storeu_si512(chosen + found, _mm512_mask_compress_epi32(some, taken, some));
        found += __builtin_popcount(taken);
    }
    return found;
}

AVX2 static int64_t chosen_by_8(const uint32_t *numbers, const uint8_t *bits, int64_t count, uint32_t *chosen) {
    int64_t found = 0;
    for (int64_t i = 0; i < count; i += 8) {
        uint32_t taken = bits[i / 8];
        __m256i places = _mm256_cvtepu8_epi32(_mm_loadl_epi64((const void *)set_bits[taken]));
        __m256i some = numbers ? _mm256_permutevar8x32_epi32(_mm256_loadu_si256((const void *)(numbers + i)), places)
                               : _mm256_add_epi32(places, _mm256_set1_epi32(i));
        _mm256_storeu_si256((void *)(chosen + found), some);
        found += __builtin_popcount(taken);
    }
    return found;
}

int64_t wide_chosen(const uint32_t *numbers, const uint8_t *bits, int64_t count, uint32_t *chosen) {
    return (vector_bits == 512 ? chosen_by_16 : chosen_by_8)(numbers, bits, count, chosen);
}

/* The instruction takes signed places, so they are counted from the middle of all that 32 bits can reach. */
AVX512 void wide_look_up(const uint32_t *table, const uint32_t *codes, int count, uint32_t *found) {
    const void *middle = (const void *)((uintptr_t)table + (sizeof *table << 31));
    for (int i = 0; i < count; i += WIDE_LANES) {
        __mmask16 lanes = first_lanes(count - i);
        __m512i places = _mm512_xor_si512(_mm512_maskz_loadu_epi32(lanes, codes + i), _mm512_set1_epi32(INT32_MIN));
        _mm512_mask_storeu_epi32(found + i, lanes, _mm512_mask_i32gather_epi32(places, lanes, places, middle, 4));
    }
}

AVX2 void wide_look_up_few(const uint32_t *table, int size, const uint32_t *codes, int count, uint32_t *found) {
    __m256i halves[2] = {0};
    for (int i = 0; i < size; i++) ((Unaligned32 *)halves)[i] = table[i];
    for (int i = 0; i < count; i += 8) {
        __m256i some = _mm256_loadu_si256((const void *)(codes + i));
        __m256 low = (__m256)_mm256_permutevar8x32_epi32(halves[0], some);
        __m256 high = (__m256)_mm256_permutevar8x32_epi32(halves[1], some);
        _mm256_storeu_ps((void *)(found + i), _mm256_blendv_ps(low, high, (__m256)_mm256_slli_epi32(some, 28)));
    }
}

AVX2 int wide_spread_three(const uint32_t *keys, const uint32_t *shifts, const uint32_t *masks, int count, uint16_t *fields) {
    Eight by[3], of[3];
    for (int f = 0; f < 3; f++) by[f] = (Eight){0} + shifts[f], of[f] = (Eight){0} + masks[f];
    __m256i closed = _mm256_broadcastsi128_si256((__m128i)(__v16qi){0, 1, 2, 3, 4, 5, 8, 9, 10, 11, 12, 13});
    int i = 0;
    for (; i + 8 < count; i += 8, fields += 24) { /* It writes two fields too many. */
        Eight some = *(const Eight *)(keys + i), last = some >> by[2] & of[2];
        Eight both = (some >> by[0] & of[0]) | (some >> by[1] & of[1]) << 16;
        __m256i early = _mm256_shuffle_epi8(_mm256_unpacklo_epi32((__m256i)both, (__m256i)last), closed);
        __m256i late = _mm256_shuffle_epi8(_mm256_unpackhi_epi32((__m256i)both, (__m256i)last), closed);
        __builtin_prefetch(fields + 1024, 1);
        _mm_storeu_si128((void *)fields, _mm256_castsi256_si128(early));
        _mm_storeu_si128((void *)(fields + 6), _mm256_castsi256_si128(late));
        _mm_storeu_si128((void *)(fields + 12), _mm256_extracti128_si256(early, 1));
        _mm_storeu_si128((void *)(fields + 18), _mm256_extracti128_si256(late, 1));
    }
    return i;
}

AVX2 bool wide_join_digits(const uint64_t (*letters)[STRIP], const uint64_t *masks, int count, uint64_t *joined,
                           uint64_t *kinds) {
    enum { D = 1, U = UPPER_LETTER, L = LOWER_LETTER, ALL = D | U | L };
#define BY_HALF_BYTE(...) _mm256_broadcastsi128_si256((__m128i)(__v16qi){__VA_ARGS__})
    __m256i by_low = BY_HALF_BYTE(D, ALL, ALL, ALL, ALL, ALL, ALL, D, D, D), by_high = BY_HALF_BYTE(0, 0, 0, D, U, 0, L);
    __m256i added = BY_HALF_BYTE(0, 0, 9, 0, 9), fifteen = _mm256_set1_epi8(15), least[2] = {fifteen, fifteen};
    for (int i = 0; i < count; i += 4) {
        __m256i digits[2], both = _mm256_loadu_si256((const void *)(kinds + i));
        for (int half = 0; half < 2; half++) {
            __m256i some = _mm256_loadu_si256((const void *)(letters[half] + i));
            __m256i kind = _mm256_shuffle_epi8(by_low, some) & _mm256_shuffle_epi8(by_high, _mm256_srli_epi64(some, 4) & fifteen);
            digits[half] = _mm256_add_epi8(some & fifteen, _mm256_shuffle_epi8(added, kind));
            least[half] = _mm256_min_epu8(least[half], kind), both |= kind;
        }
        _mm256_storeu_si256((void *)(kinds + i), both);
        _mm256_storeu_si256((void *)(joined + i), digits[0] | _mm256_slli_epi64(digits[1], 4));
    }
    for (int half = 0; half < 2; half++)
        if (!_mm256_testz_si256(_mm256_cmpeq_epi8(least[half], _mm256_setzero_si256()), _mm256_set1_epi64x(masks[half])))
            return false;
    return true;
}

enum { MOST_ROWS = 32 /* of a table that network.h sorts */ };

#define LANES 16
#define FOUR(of, at) _mm512_extracti32x4_epi32((__m512i)(of), at)
#define TARGET AVX512
#define NAMED(name) name##_by_16
#define EACH(operation, a, b) (Numbers) _mm512_##operation##_epu32((__m512i)(a), (__m512i)(b))
#include "network.h"

#define LANES 8
#define FOUR(of, at) _mm256_extracti128_si256((__m256i)(of), at % 2)
#define TARGET AVX2
#define NAMED(name) name##_by_8
#define EACH(operation, a, b) (Numbers) _mm256_##operation##_epu32((__m256i)(a), (__m256i)(b))
#include "network.h"

void wide_sort(const uint32_t *numbers, int count, uint32_t *sorted) {
    (vector_bits == 512 ? sort_by_16 : sort_by_8)(numbers, count, sorted);
}
#else
Status wide_allow(int64_t most_bits) { return OK; }
#endif
