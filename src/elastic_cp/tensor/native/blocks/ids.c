#include "ids.h"

#include "table.h"

enum { BYTES, UPPER_HEX, LOWER_HEX, ALPHABETS };

#define EACH_BYTE(byte) (0x0101010101010101u * (byte))

/* Each byte's value as a hexadecimal digit, if it is one. */
INLINE uint64_t digits_of(uint64_t letters) {
    return ((letters & EACH_BYTE(15)) + 9 * (letters >> 6 & EACH_BYTE(1))) & EACH_BYTE(15);
}

INLINE uint64_t letters_of(uint64_t digits, int alphabet) {
    uint64_t above_nine = (digits + EACH_BYTE(6)) >> 4 & EACH_BYTE(1);
    return digits + EACH_BYTE('0') + above_nine * ((alphabet == UPPER_HEX ? 'A' : 'a') - '0' - 10);
}

/* Texts of up to LONGEST_ID bytes, by word, so that vector instructions work on all at once. */
typedef struct {
    int count, words;
    uint64_t lengths[STRIP], letters[2 * ID_WORDS][STRIP]; /* filled up with zeros */
    uint64_t endings[STRIP];                               /* the last eight bytes, if there are as many */
    uint64_t masks[2 * ID_WORDS][STRIP];                   /* of the letters */
} Strip;

static const uint8_t EDGE[16] = {255, 255, 255, 255, 255, 255, 255, 255};

/* Kept apart, since the vector instructions that gather are slower than this loop. */
__attribute__((noinline)) static void load_each(const uint8_t *text, const int64_t *starts, int64_t count,
                                                uint64_t *restrict words) {
    for (int64_t i = 0; i < count; i++) words[i] = load(text + starts[i], 8);
}

/* A longer text counts as an empty one. Returns whether there was any. */
INLINE bool fill(Strip *restrict strip, const Labels *labels, const int64_t *chosen, int64_t first) {
    int64_t starts[STRIP], count = strip->count, end = labels->values[labels->count];
    int64_t shortest = INT64_MAX, longest = 0, last_start = 0, is_long = 0;
    for (int64_t i = 0; i < count; i++) {
        int64_t at = chosen ? chosen[first + i] : first + i, length = labels->values[at + 1] - labels->values[at];
        last_start = larger(last_start, starts[i] = labels->values[at]);
        is_long |= length > LONGEST_ID;
        longest = larger(longest, strip->lengths[i] = length > LONGEST_ID ? 0 : length);
        shortest = smaller(shortest, strip->lengths[i]);
    }
    strip->words = 2 * larger(1, (longest + 15) / 16);
    for (int64_t w = 0; w < strip->words; w++) {
        uint64_t *restrict letters = strip->letters[w];
        if (last_start + 8 * w + 8 <= end)
            load_each(labels->text + 8 * w, starts, count, letters);
        else
            for (int64_t i = 0, at; i < count; i++)
                at = smaller(starts[i] + 8 * w, end), letters[i] = load(labels->text + at, smaller(8, end - at));
        uint64_t *restrict masks = memset(strip->masks[w], 255, sizeof strip->masks[w]);
        if (shortest >= 8 * w + 8) continue;
        for (int64_t i = 0; i < count; i++)
            letters[i] &= masks[i] = load(EDGE + 8 - smaller(larger(strip->lengths[i] - 8 * w, 0), 8), 8);
    }
    for (int64_t i = 0; i < count; i++) starts[i] = larger(starts[i] + strip->lengths[i] - 8, 0);
    if (end >= 8) load_each(labels->text, starts, count, strip->endings);
    return is_long;
}

/* As `hash_text`. */
INLINE void hash_strip(const Strip *strip, uint64_t *restrict hashes) {
    for (int i = 0; i < strip->count; i++) hashes[i] = strip->lengths[i] * LENGTH_FACTOR;
    for (int w = 0; w + 1 < strip->words; w++)
        for (int i = 0; i < strip->count; i++) {
            uint64_t next = hash_integer(hashes[i] ^ strip->letters[w][i]);
            hashes[i] = 8u * w + 8 < strip->lengths[i] ? next : hashes[i];
        }
    for (int i = 0; i < strip->count; i++) {
        uint64_t length = strip->lengths[i], word = strip->letters[0][i], ending = strip->endings[i];
        uint64_t halves = (word & UINT32_MAX) | word >> (8 * (length - 4) & 63) << 32;
        uint64_t thirds = (word & 255) | (word >> (length / 2 * 8 & 63) & 255) << 8 | word >> (8 * (length - 1) & 63) << 16;
        hashes[i] = hash_integer(hashes[i] ^ (length >= 8 ? ending : length >= 4 ? halves : thirds));
    }
}

/* Writes `word_count` words for each text, `step` apart. */
INLINE void encode_strip(const Strip *strip, uint8_t *restrict forms, uint64_t *restrict words, int word_count,
                         int64_t step) {
    uint64_t not_upper[STRIP] = {0}, not_lower[STRIP] = {0}, digits[2 * ID_WORDS][STRIP];
    for (int w = 0; w < strip->words; w++)
        for (int i = 0; i < strip->count; i++) {
            uint64_t letters = strip->letters[w][i], mask = strip->masks[w][i];
            digits[w][i] = digits_of(letters);
            not_upper[i] |= (letters_of(digits[w][i], UPPER_HEX) & mask) ^ letters;
            not_lower[i] |= (letters_of(digits[w][i], LOWER_HEX) & mask) ^ letters;
        }
    for (int i = 0; i < strip->count; i++) {
        uint64_t alphabet = !not_upper[i] ? UPPER_HEX : !not_lower[i] ? LOWER_HEX : BYTES, length = strip->lengths[i];
        forms[i] = (alphabet == BYTES) & (length > 8 * ID_WORDS) ? LONG_FORM : ALPHABETS * length + alphabet;
    }
    static const uint64_t zeros[STRIP];
    for (int w = 0; w < word_count; w++, words += step) {
        const uint64_t *letters = w < strip->words ? strip->letters[w] : zeros;
        const uint64_t *low = 2 * w < strip->words ? digits[2 * w] : zeros;
        const uint64_t *high = 2 * w < strip->words ? digits[2 * w + 1] : zeros;
        for (int i = 0; i < strip->count; i++) {
            uint64_t bytes = letters[i] & -(uint64_t)(strip->lengths[i] <= 8 * ID_WORDS), hex = low[i] | high[i] << 4;
            words[i] = (not_upper[i] != 0) & (not_lower[i] != 0) ? bytes : hex;
        }
    }
}

/* For the chosen labels, or all. `words` is by word, and has enough for the longest's bytes, up to ID_WORDS. */
VECTORISED Status ids_encode(const Labels *given, const int64_t *chosen, int64_t count, uint8_t *forms,
                             uint64_t *words, int64_t word_count, uint64_t *hashes) {
    Labels labels = *given;
    Strip strip = {0};
    for (int64_t first = 0; first < count; first += STRIP) {
        strip.count = smaller(STRIP, count - first);
        bool has_long = chosen ? fill(&strip, &labels, chosen, first) : fill(&strip, &labels, NULL, first);
        hash_strip(&strip, hashes + first);
        encode_strip(&strip, forms + first, words + first, word_count, count);
        for (int64_t i = first; has_long && i < first + strip.count; i++) {
            Text text = text_at(&labels, chosen ? chosen[i] : i);
            if (text.length > LONGEST_ID) forms[i] = LONG_FORM, hashes[i] = hash_text(text);
        }
    }
    return OK;
}

/* Gives each label the position of the first of its equal neighbours. */
Status ids_find_runs(const Labels *labels, uint32_t *restrict firsts) {
    for (int64_t i = 0, first = 0; i < labels->count; firsts[i++] = first)
        if (!same_text(text_at(labels, i), text_at(labels, first))) first = i;
    return OK;
}

int64_t spell_id(int form, const uint64_t *words, uint8_t *text) {
    int length = smaller(form / ALPHABETS, LONGEST_ID), alphabet = form % ALPHABETS;
    if (alphabet == BYTES) memcpy(text, words, 8 * ID_WORDS);
    for (int at = 0; alphabet != BYTES && at < length; at += 8) {
        uint64_t letters = letters_of(words[at / 16] >> at % 16 / 2 & EACH_BYTE(15), alphabet);
        memcpy(text + at, &letters, 8);
    }
    return length;
}
