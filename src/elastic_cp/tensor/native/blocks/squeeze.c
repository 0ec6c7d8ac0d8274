/* Records in about half their bytes, for the network and the disk. Stored blocks keep this format.
 *
 * Each field of each STRIP records is a column, of its numbers or of their differences modulo 2^bits:
 *   a byte    bits, the width of the largest number
 *   a byte    low, plus 128 for differences
 *   low bits  of each
 *   a bit     for each, set if it has more; and then bits - low more for each of those. Not if low = bits.
 * The lowest bit comes first, and each part is filled up to a byte. Numbers wider than WIDEST take 64 bits.
 * A field of no bits has no column. PADDING bytes follow the last column. */
#include "bits.h"
#include "records.h"

enum { DIFFERENCES = 128, STRIPS_A_CHOICE = 32, WIDEST = 56 };

/* A column's numbers have 32 bits each, of which a vector holds more, unless its field `is_wide`. */
typedef union {
    uint32_t narrow[STRIP + 8];
    uint64_t wide[STRIP];
} Numbers __attribute__((aligned(64)));

#define NUMBER(numbers, i) (is_wide ? (numbers)->wide[i] : (numbers)->narrow[i])
#define SET(numbers, i, number) (is_wide ? (numbers)->wide[i] = (number) : ((numbers)->narrow[i] = (number)))

/* Neighbours are first joined by vector instructions, as far as they fit in a word beside 7 more bits. */
INLINE uint8_t *put_bits(uint8_t *out, Numbers *numbers, bool is_wide, int64_t count, int bits) {
    if (!bits) return out;
    uint64_t joined[2][STRIP + 1], *from = joined[0], *to = joined[1], held = 0, used = 0, mask = low_bits(bits);
    uint8_t *end = out + (count * bits + 7) / 8;
    if (!is_wide && 2 * bits <= WIDEST) {
        numbers->narrow[count] = 0, count = (count + 1) / 2;
        for (int64_t i = 0; i < count; i++) from[i] = (numbers->wide[i] & mask) | (numbers->wide[i] >> 32 & mask) << bits;
        bits *= 2;
    } else {
        for (int64_t i = 0; i < count; i++) from[i] = NUMBER(numbers, i) & mask;
    }
    if (bits > WIDEST) return (uint8_t *)memcpy(out, from, 8 * count) + 8 * count;
    for (; 2 * bits <= WIDEST; bits *= 2, count = (count + 1) / 2) {
        uint64_t *restrict pairs = to, *restrict single = from;
        single[count] = 0;
        for (int64_t i = 0; i < (count + 1) / 2; i++) pairs[i] = single[2 * i] | single[2 * i + 1] << bits;
        from = pairs, to = single;
    }
    for (int64_t i = 0; i < count; i++, used %= 8) {
        held |= from[i] << used;
        memcpy(out, &held, 8);
        used += bits;
        out += used / 8;
        held >>= used & 56;
    }
    return end;
}

/* Returns NULL if they pass `end`. */
INLINE const uint8_t *get_bits(const uint8_t *at, const uint8_t *end, Numbers *restrict numbers, bool is_wide,
                               int64_t count, int bits) {
    uint64_t mask = low_bits(bits), step = bits > WIDEST ? 64 : bits;
    int64_t bytes = (count * step + 7) / 8;
    if (bytes > end - at) return NULL;
    uint32_t narrow[STRIP];
    int64_t done = unpack_by_eights(at, end - at, 0, bits, count, is_wide ? narrow : numbers->narrow);
    for (int64_t i = 0; is_wide && i < done; i++) numbers->wide[i] = narrow[i];
    if (step == 64)
        for (int64_t i = 0; i < count; i++) SET(numbers, i, load(at + 8 * i, 8) & mask);
    else
        for (int64_t i = done; i < count; i++) SET(numbers, i, load(at + i * step / 8, 8) >> i * step % 8 & mask);
    return at + bytes;
}

/* The `low` that takes the least room, and that room in bits. */
INLINE int best_low(const Numbers *numbers, bool is_wide, int count, int bits, int *room) {
    int with_bits[65] = {0}, best = bits, longer = 0;
    for (int i = 0; i < count; i++) with_bits[bits_for(NUMBER(numbers, i))]++;
    *room = count * bits;
    for (int low = bits - 1; low >= 0; low--) {
        longer += with_bits[low + 1];
        int needed = count * (low + 1) + longer * (bits - low);
        if (needed < *room) *room = needed, best = low;
    }
    return best;
}

INLINE uint64_t flags_at(const uint8_t *flags, int first, int count) {
    return load(flags + first / 8, 8) & low_bits(smaller(64, count - first));
}

/* `choice` is a column's second byte, or -1 to have it made. */
INLINE uint8_t *put_column(uint8_t *out, Place place, const uint64_t *words, bool is_wide, int count, int *choice) {
    Numbers own, differences, highs, *numbers = &own;
    uint64_t any = 0;
    for (int64_t i = 0; i < count; i++) any |= words[i], SET(&own, i, words[i] >> place.shift & place.mask);
    int bits = bits_for(any >> place.shift & place.mask), longer = 0;
    if (*choice < 0 || *choice & DIFFERENCES) {
        SET(&differences, 0, NUMBER(&own, 0));
        for (int64_t i = 1; i < count; i++) SET(&differences, i, (NUMBER(&own, i) - NUMBER(&own, i - 1)) & low_bits(bits));
    }
    if (*choice < 0) {
        int room, other_room, low = best_low(&own, is_wide, count, bits, &room);
        int other = best_low(&differences, is_wide, count, bits, &other_room) | DIFFERENCES;
        *choice = other_room < room ? other : low < bits ? low : 64;
    }
    if (*choice & DIFFERENCES) numbers = &differences;
    int low = smaller(*choice % DIFFERENCES, bits);
    *out++ = bits;
    *out++ = low | (*choice & DIFFERENCES);
    out = put_bits(out, numbers, is_wide, count, low);
    if (low == bits) return out;
    uint8_t is_longer[STRIP] = {0}, *flags = out;
    for (int64_t i = 0; i < count; i++) is_longer[i] = is_wide ? numbers->wide[i] >> low != 0 : numbers->narrow[i] >> low != 0;
    for (int i = 0; i < count; i += 8) *out++ = load(is_longer + i, 8) * 0x0102040810204080 >> 56;
    for (int first = 0; first < count; first += 64)
        for (uint64_t left = flags_at(flags, first, count); left; left &= left - 1, longer++)
            SET(&highs, longer, NUMBER(numbers, first + __builtin_ctzll(left)) >> low);
    return put_bits(out, &highs, is_wide, longer, bits - low);
}

/* Makes each number the sum so far. */
INLINE void add_up(Numbers *numbers, bool is_wide, int count, uint64_t mask) {
    uint64_t sum = 0;
    int i = 0;
#ifndef __clang__
    typedef uint32_t __attribute__((vector_size(16), may_alias)) Four;
    for (Four sums = {0}, none = {0}; !is_wide && i + 4 <= count; i += 4, sum = sums[0]) {
        Four *place = (Four *)&numbers->narrow[i], some = *place + __builtin_shuffle(none, *place, (Four){3, 4, 5, 6});
        some += __builtin_shuffle(none, some, (Four){2, 3, 4, 5}) + sums;
        sums = __builtin_shuffle(some, (Four){3, 3, 3, 3}), *place = some & (uint32_t)mask;
    }
#endif
    for (; i < count; i++) sum += NUMBER(numbers, i), SET(numbers, i, sum & mask);
}

/* Adds the column to a word of each record. Returns NULL if it is malformed. */
INLINE const uint8_t *get_column(const uint8_t *at, const uint8_t *end, Place place, uint64_t *restrict words,
                                 bool is_wide, int count) {
    if (end - at < 2) return NULL;
    Numbers numbers, highs;
    int bits = at[0], low = at[1] % DIFFERENCES, are_differences = at[1] & DIFFERENCES;
    if (bits > (is_wide ? 64 : 32) || low > bits || !(at = get_bits(at + 2, end, &numbers, is_wide, count, low))) return NULL;
    if (low < bits) {
        const uint8_t *flags = at;
        int64_t longer = 0, high = 0;
        if ((count + 7) / 8 > end - at) return NULL;
        for (int first = 0; first < count; first += 64) longer += __builtin_popcountll(flags_at(flags, first, count));
        if (!(at = get_bits(at + (count + 7) / 8, end, &highs, is_wide, longer, bits - low))) return NULL;
        for (int first = 0; first < count; first += 64)
            for (uint64_t left = flags_at(flags, first, count); left; left &= left - 1, high++) {
                int64_t i = first + __builtin_ctzll(left);
                SET(&numbers, i, NUMBER(&numbers, i) | NUMBER(&highs, high) << low);
            }
    }
    if (are_differences) add_up(&numbers, is_wide, count, low_bits(bits));
    for (int64_t i = 0; bits && i < count; i++) words[i] |= (NUMBER(&numbers, i) & place.mask) << place.shift;
    return at;
}

VECTORISED static uint8_t *squeeze(const Packing *packing, const uint8_t *records, int64_t rows, Choices *choices,
                                   uint8_t *out) {
    Words words;
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        if (choices->rows_left < count) memset(choices->of, -1, sizeof choices->of), choices->rows_left = STRIPS_A_CHOICE * count;
        choices->rows_left -= count;
        fetch(records + (start + count) * packing->stride, count * packing->stride);
        load_words(packing, records + start * packing->stride, count, words);
        for (int f = 0; f < packing->fields; f++) {
            Place place = packing->places[f];
            if (place.mask > UINT32_MAX)
                out = put_column(out, place, words[place.word], true, count, &choices->of[f]);
            else if (place.mask)
                out = put_column(out, place, words[place.word], false, count, &choices->of[f]);
        }
    }
    return out;
}

VECTORISED static const uint8_t *expand(const Packing *packing, const uint8_t *at, const uint8_t *end,
                                        int64_t rows, uint8_t *records) {
    Words words;
    for (int64_t start = 0; at && start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        const uint8_t *first = at;
        clear_words(packing, count, words);
        for (int f = 0; at && f < packing->fields; f++) {
            Place place = packing->places[f];
            if (place.mask > UINT32_MAX)
                at = get_column(at, end, place, words[place.word], true, count);
            else if (place.mask)
                at = get_column(at, end, place, words[place.word], false, count);
        }
        if (at) fetch(at, at - first);
        store_words(packing, words, count, records + start * packing->stride);
    }
    return at;
}

uint8_t *squeeze_records(const Packing *packing, const uint8_t *records, int64_t rows, Choices *choices, uint8_t *out) {
    return squeeze(packing, records, packing->fields ? rows : 0, choices, out);
}

const uint8_t *expand_records(const Packing *packing, const uint8_t *at, const uint8_t *end, int64_t rows,
                              uint8_t *records) {
    return expand(packing, at, end, packing->fields ? rows : 0, records);
}

Status records_squeeze(const Field *fields, int64_t field_count, const uint8_t *records, int64_t rows,
                       uint8_t *squeezed, int64_t *bytes) {
    Packing packing = packing_of(fields, field_count);
    *bytes = (uint8_t *)memset(squeeze(&packing, records, rows, &(Choices){0}, squeezed), 0, PADDING) + PADDING - squeezed;
    return OK;
}

Status records_expand(const Field *fields, int64_t field_count, const uint8_t *squeezed, int64_t bytes,
                      int64_t rows, uint8_t *records) {
    if (bytes < PADDING) return MALFORMED;
    Packing packing = packing_of(fields, field_count);
    const uint8_t *end = squeezed + bytes - PADDING;
    return expand(&packing, squeezed, end, rows, records) == end ? OK : MALFORMED;
}
