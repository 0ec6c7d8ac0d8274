/* Least-significant-digit passes, whose cost does not depend on skew, sort by the top bits of the keys.
 * Keys that still tie, which are few, are then sorted by their next bits in the same way. A few hundred keys or
 * fewer, as in most slices, go through a sorting network instead, or are ranked against each other. */
#include "radix.h"

#include "wide.h"

enum { MAX_DIGIT_BITS = 10, MAX_PASSES = 4, FEW_KEYS = 4, RANKED_KEYS = 384, RANKED_BITS = 31 };

INLINE bool is_less(const uint64_t *a, const uint64_t *b, int words) {
    for (int w = 0; w < words - 1; w++)
        if (a[w] != b[w]) return a[w] < b[w];
    return a[words - 1] < b[words - 1];
}

INLINE void insertion_sort(uint64_t *keys, int64_t count, int words) {
    for (int64_t i = 1; i < count; i++) {
        uint64_t key[MAX_WORDS], *hole = keys + i * words;
        for (int w = 0; w < words; w++) key[w] = hole[w];
        for (; hole > keys && is_less(key, hole - words, words); hole -= words)
            for (int w = 0; w < words; w++) hole[w] = hole[w - words];
        for (int w = 0; w < words; w++) hole[w] = key[w];
    }
}

INLINE void move_by_digit(const uint64_t *from, uint64_t *to, int64_t count, int words, int word, int shift,
                          int bits) {
    size_t next[1 << MAX_DIGIT_BITS], mask = ((size_t)1 << bits) - 1, total = 0;
    memset(next, 0, (mask + 1) * sizeof *next);
    for (int64_t i = 0; i < count; i++) next[from[i * words + word] >> shift & mask]++;
    for (size_t digit = 0; digit <= mask; digit++) {
        size_t here = next[digit];
        next[digit] = total;
        total += here;
    }
    for (int64_t i = 0; i < count; i++) {
        uint64_t *place = to + words * next[from[i * words + word] >> shift & mask]++;
        for (int w = 0; w < words; w++) place[w] = from[i * words + w];
    }
}

/* A key's place is the number of smaller ones. That is quadratic, but has no branch and fills the vectors. */
INLINE void move_by_rank(const uint64_t *from, uint64_t *to, int count, int words, int word, int shift, int bits) {
    enum { LANES = 16, AT_ONCE = 8 };
    int32_t digits[RANKED_KEYS + LANES], places[RANKED_KEYS + LANES], mask = ((int64_t)1 << bits) - 1;
    uint16_t ties[RANKED_KEYS];
    int padded = (count + LANES - 1) & -LANES;
    for (int64_t i = 0; i < count; i++) digits[i] = from[i * words + word] >> shift & mask;
    for (int i = 0; i < LANES; i++) digits[count + i] = INT32_MAX;
    memset(places, 0, padded * sizeof *places);
    memset(ties, 0, count * sizeof *ties);
    for (int first = 0; first < count; first += AT_ONCE)
        for (int i = 0; i < padded; i++)
            for (int other = 0; other < AT_ONCE; other++) places[i] += digits[first + other] < digits[i];
    for (int i = 0; i < count; i++) {
        uint64_t *place = to + words * (places[i] + ties[places[i]]++);
        place[0] = from[i * words];
        for (int w = 1; w < words; w++) place[w] = from[i * words + w];
    }
}

/* Sorts 32 bits for each key: its digit, and its position. Returns whether that has sorted the `whole` words. */
INLINE bool move_by_network(const uint64_t *from, uint64_t *restrict to, int count, int words, int word, int shift,
                            int bits, uint64_t whole) {
    uint32_t digits[WIDE_SORTED + WIDE_SORT_SPARE] __attribute__((aligned(64))), positions = low_bits(32 - bits);
    if (count < 1) return true;
    for (int i = 0; i < count; i++) digits[i] = (uint32_t)(from[(int64_t)i * words + word] >> shift) << (32 - bits) | i;
    wide_sort(digits, count, digits);
    uint64_t last = 0, falls = 0;
    for (int64_t i = 0; i < count; i++) {
        const uint64_t *key = from + (int64_t)(digits[i] & positions) * words;
        for (int w = 0; w < words; w++) to[i * words + w] = key[w];
        falls += (key[word] & whole) < last;
        last = key[word] & whole;
    }
    return !falls;
}

VECTORISED __attribute__((noinline)) static bool network_pass(const uint64_t *from, uint64_t *to, int count, int words,
                                                              int word, int shift, int bits, uint64_t whole) {
    if (words == 1) return move_by_network(from, to, count, 1, 0, shift, bits, whole);
    if (words == 2) return move_by_network(from, to, count, 2, word, shift, bits, whole);
    return move_by_network(from, to, count, words, word, shift, bits, whole);
}

/* Kept apart from the recursion, so that its counts are on the stack only once. */
VECTORISED __attribute__((noinline)) static void sort_pass(const uint64_t *from, uint64_t *to, int64_t count,
                                                           int words, int word, int shift, int bits) {
    if (count <= RANKED_KEYS && words == 1)
        move_by_rank(from, to, count, 1, 0, shift, bits);
    else if (count <= RANKED_KEYS && words == 2)
        move_by_rank(from, to, count, 2, word, shift, bits);
    else if (count <= RANKED_KEYS)
        move_by_rank(from, to, count, words, word, shift, bits);
    else if (words == 1)
        move_by_digit(from, to, count, 1, 0, shift, bits);
    else if (words == 2)
        move_by_digit(from, to, count, 2, word, shift, bits);
    else
        move_by_digit(from, to, count, words, word, shift, bits);
}

/* The keys agree in the words before `word`, and in its top `done` bits. */
static uint64_t *sort_from(const KeyShape *shape, uint64_t *keys, uint64_t *spare, int64_t count, int word,
                           int done) {
    int words = shape->words;
    for (; word < words && done == shape->sorted_bits[word]; word++) done = 0;
    if (word == words) return keys;
    if (count <= FEW_KEYS) {
        insertion_sort(keys, count, words);
        return keys;
    }

    bool is_networked = vector_bits && count <= WIDE_SORTED, is_one_pass = is_networked || count <= RANKED_KEYS;
    int digit_bits = is_networked  ? 32 - bits_for(count - 1)
                     : is_one_pass ? RANKED_BITS
                                   : smaller(MAX_DIGIT_BITS, bits_for(count));
    int bits = smaller(shape->sorted_bits[word] - done, is_one_pass ? digit_bits : MAX_PASSES * digit_bits);
    int lowest = 64 - done - bits, shift = lowest;
    bool is_word_sorted = done + bits == shape->sorted_bits[word];
    for (int passes = is_one_pass ? 1 : (bits + digit_bits - 1) / digit_bits; passes > 0; passes--) {
        int width = (64 - done - shift) / passes;
        if (is_networked)
            is_word_sorted = network_pass(keys, spare, count, words, word, shift, width,
                                          ~low_bits(64 - shape->sorted_bits[word]));
        else
            sort_pass(keys, spare, count, words, word, shift, width);
        shift += width;
        uint64_t *sorted = spare;
        spare = keys;
        keys = sorted;
    }

    done += bits;
    if (is_word_sorted && (word == words - 1 || !shape->sorted_bits[word + 1])) return keys;
    for (int64_t start = 0, end; start < count; start = end) {
        uint64_t *ties = keys + start * words;
        for (end = start + 1; end < count && !((keys[end * words + word] ^ ties[word]) >> lowest);) end++;
        if (end - start == 1) continue;
        uint64_t *sorted = sort_from(shape, ties, spare + start * words, end - start, word, done);
        if (sorted != ties) memcpy(ties, sorted, (end - start) * words * sizeof *ties);
    }
    return keys;
}

void sort_keys(const KeyShape *shape, int agreed_bits, uint64_t *keys, uint64_t *sorted, int64_t count) {
    if (sort_from(shape, keys, sorted, count, 0, agreed_bits) != sorted)
        memcpy(sorted, keys, count * shape->words * sizeof *keys);
}
