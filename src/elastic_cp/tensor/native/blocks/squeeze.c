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

/* Neighbours are first joined by vector instructions, as far as they fit in a word beside 7 more bits. */
INLINE uint8_t *put_bits(uint8_t *out, const uint64_t *numbers, int64_t count, int bits) {
    if (!bits) return out;
    uint64_t joined[2][STRIP + 1], *from = joined[0], *to = joined[1], held = 0, used = 0;
    for (int64_t i = 0; i < count; i++) from[i] = numbers[i] & low_bits(bits);
    if (bits > WIDEST) return (uint8_t *)memcpy(out, from, 8 * count) + 8 * count;
    uint8_t *end = out + (count * bits + 7) / 8;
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
INLINE const uint8_t *get_bits(const uint8_t *at, const uint8_t *end, uint64_t *restrict numbers, int64_t count,
                               int bits) {
    uint64_t mask = low_bits(bits), step = bits > WIDEST ? 64 : bits;
    int64_t bytes = (count * step + 7) / 8;
    if (bytes > end - at) return NULL;
    uint32_t narrow[STRIP];
    int64_t done = unpack_by_eights(at, end - at, 0, bits, count, narrow);
    for (int64_t i = 0; i < done; i++) numbers[i] = narrow[i];
    if (step == 64)
        for (int64_t i = 0; i < count; i++) numbers[i] = load(at + 8 * i, 8) & mask;
    else
        for (int64_t i = done; i < count; i++) numbers[i] = load(at + i * step / 8, 8) >> i * step % 8 & mask;
    return at + bytes;
}

/* The `low` that takes the least room, and that room in bits. */
INLINE int best_low(const uint64_t *numbers, int count, int bits, int *room) {
    int with_bits[65] = {0}, best = bits, longer = 0;
    for (int i = 0; i < count; i++) with_bits[bits_for(numbers[i])]++;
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

/* `numbers[-1]` is 0. `choice` is a column's second byte, or -1 to have it made. */
INLINE uint8_t *put_column(uint8_t *out, const uint64_t *numbers, int count, int *choice) {
    uint64_t any = 0, differences[STRIP], highs[STRIP];
    for (int i = 0; i < count; i++) any |= numbers[i];
    int bits = bits_for(any), longer = 0;
    if (*choice < 0 || *choice & DIFFERENCES)
        for (int64_t i = 0; i < count; i++) differences[i] = (numbers[i] - numbers[i - 1]) & low_bits(bits);
    if (*choice < 0) {
        int room, other_room, low = best_low(numbers, count, bits, &room);
        int other = best_low(differences, count, bits, &other_room) | DIFFERENCES;
        *choice = other_room < room ? other : low < bits ? low : 64;
    }
    if (*choice & DIFFERENCES) numbers = differences;
    int low = smaller(*choice % DIFFERENCES, bits);
    *out++ = bits;
    *out++ = low | (*choice & DIFFERENCES);
    out = put_bits(out, numbers, count, low);
    if (low == bits) return out;
    uint8_t is_longer[STRIP] = {0}, *flags = out;
    for (int64_t i = 0; i < count; i++) is_longer[i] = numbers[i] >> low != 0;
    for (int i = 0; i < count; i += 8) *out++ = load(is_longer + i, 8) * 0x0102040810204080 >> 56;
    for (int first = 0; first < count; first += 64)
        for (uint64_t left = flags_at(flags, first, count); left; left &= left - 1)
            highs[longer++] = numbers[first + __builtin_ctzll(left)] >> low;
    return put_bits(out, highs, longer, bits - low);
}

/* Returns NULL if the column is malformed. */
INLINE const uint8_t *get_column(const uint8_t *at, const uint8_t *end, uint64_t *restrict numbers, int count) {
    if (end - at < 2) return NULL;
    int bits = at[0], low = at[1] % DIFFERENCES, are_differences = at[1] & DIFFERENCES;
    if (bits > 64 || low > bits || !(at = get_bits(at + 2, end, numbers, count, low))) return NULL;
    if (low < bits) {
        const uint8_t *flags = at;
        uint64_t highs[STRIP], *high = highs, longer = 0;
        if ((count + 7) / 8 > end - at) return NULL;
        for (int first = 0; first < count; first += 64) longer += __builtin_popcountll(flags_at(flags, first, count));
        if (!(at = get_bits(at + (count + 7) / 8, end, highs, longer, bits - low))) return NULL;
        for (int first = 0; first < count; first += 64)
            for (uint64_t left = flags_at(flags, first, count); left; left &= left - 1)
                numbers[first + __builtin_ctzll(left)] |= *high++ << low;
    }
    uint64_t sum = 0, mask = low_bits(bits);
    if (are_differences) UNROLLED for (int i = 0; i < count; i++) numbers[i] = (sum += numbers[i]) & mask;
    return at;
}

VECTORISED static uint8_t *squeeze(const Packing *packing, const uint8_t *records, int64_t rows, uint8_t *out) {
    int choices[MAX_FIELDS];
    uint64_t numbers[1 + STRIP] = {0};
    Words words;
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        if (start % (STRIP * STRIPS_A_CHOICE) == 0) memset(choices, -1, sizeof choices);
        load_words(packing, records + start * packing->stride, count, words);
        for (int f = 0; f < packing->fields; f++) {
            Place place = packing->places[f];
            if (!place.mask) continue;
            for (int64_t i = 0; i < count; i++) numbers[1 + i] = get_field(place, words, i) - place.base;
            out = put_column(out, numbers + 1, count, &choices[f]);
        }
    }
    return out;
}

VECTORISED static const uint8_t *expand(const Packing *packing, const uint8_t *at, const uint8_t *end,
                                        int64_t rows, uint8_t *records) {
    uint64_t numbers[STRIP];
    Words words;
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        clear_words(packing, count, words);
        for (int f = 0; f < packing->fields; f++) {
            Place place = packing->places[f];
            if (!place.mask) continue;
            if (!(at = get_column(at, end, numbers, count))) return NULL;
            for (int i = 0; i < count; i++) put_field(place, words, i, numbers[i] + place.base);
        }
        store_words(packing, words, count, records + start * packing->stride);
    }
    return at;
}

uint8_t *squeeze_records(const Packing *packing, const uint8_t *records, int64_t rows, uint8_t *out) {
    return squeeze(packing, records, rows, out);
}

const uint8_t *expand_records(const Packing *packing, const uint8_t *at, const uint8_t *end, int64_t rows,
                              uint8_t *records) {
    return expand(packing, at, end, rows, records);
}

Status records_squeeze(const Field *fields, int64_t field_count, const uint8_t *records, int64_t rows,
                       uint8_t *squeezed, int64_t *bytes) {
    Packing packing = packing_of(fields, field_count);
    *bytes = (uint8_t *)memset(squeeze(&packing, records, rows, squeezed), 0, PADDING) + PADDING - squeezed;
    return OK;
}

Status records_expand(const Field *fields, int64_t field_count, const uint8_t *squeezed, int64_t bytes,
                      int64_t rows, uint8_t *records) {
    if (bytes < PADDING) return MALFORMED;
    Packing packing = packing_of(fields, field_count);
    const uint8_t *end = squeezed + bytes - PADDING;
    return expand(&packing, squeezed, end, rows, records) == end ? OK : MALFORMED;
}
