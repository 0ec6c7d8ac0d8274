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

/* Eight bytes from `at` on, filled up with `filling`. */
INLINE uint64_t word_at(Text text, size_t at, uint64_t filling) {
    if (at + 8 <= text.length) return load(text.bytes + at, 8);
    if (at >= text.length) return filling;
    int bits = 8 * (text.length - at);
    uint64_t rest = 0;
    if (text.length >= 8)
        rest = load(text.bytes + text.length - 8, 8) >> (64 - bits);
    else
        for (size_t i = 0; i < text.length; i++) rest |= (uint64_t)text.bytes[i] << 8 * i;
    return rest | filling << bits;
}

/* Returns the form. Writes `count` words, `step` apart. */
INLINE int encode(Text text, uint64_t *words, int count, int64_t step) {
    uint64_t not_upper = 0, not_lower = 0;
    int used = 0;
    for (; used < count && 16u * used < text.length; used++) {
        uint64_t a = word_at(text, 16 * used, EACH_BYTE('0')), b = word_at(text, 16 * used + 8, EACH_BYTE('0'));
        uint64_t low = digits_of(a), high = digits_of(b);
        not_upper |= (letters_of(low, UPPER_HEX) ^ a) | (letters_of(high, UPPER_HEX) ^ b);
        not_lower |= (letters_of(low, LOWER_HEX) ^ a) | (letters_of(high, LOWER_HEX) ^ b);
        words[used * step] = low | high << 4;
    }
    int form = ALPHABETS * text.length + (not_upper ? LOWER_HEX : UPPER_HEX);
    if ((not_upper && not_lower) || text.length > LONGEST_ID) {
        bool fits = text.length <= 8 * ID_WORDS;
        form = fits ? ALPHABETS * text.length + BYTES : LONG_FORM;
        for (used = 0; fits && used < count; used++) words[used * step] = word_at(text, 8 * used, 0);
    }
    for (; used < count; used++) words[used * step] = 0;
    return form;
}

/* For the chosen labels. `words` is by word, and has enough for the longest label's bytes, up to ID_WORDS. */
Status ids_encode(const Labels *labels, const int64_t *chosen, int64_t count, uint8_t *restrict forms,
                  uint64_t *restrict words, int64_t word_count, uint64_t *restrict hashes) {
    for (int64_t i = 0; i < count; i++) {
        Text text = text_at(labels, chosen[i]);
        forms[i] = encode(text, words + i, word_count, count);
        hashes[i] = hash_text(text);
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
