#include "ids.h"

#include "parts.h"
#include "table.h"
#include "wide.h"

enum { BYTES, UPPER_HEX, LOWER_HEX, ALPHABETS };
enum { UUID_LENGTH = 36, UPPER_UUID = ALPHABETS * (LONGEST_ID + 1), LOWER_UUID };

#define EACH_BYTE(byte) (0x0101010101010101u * (byte))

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

/* The same for texts of one length, of 8 to LONGEST_ID bytes. */
INLINE void fill_evenly(Strip *restrict strip, const uint8_t *text, int64_t length) {
    fetch(text + STRIP * length, STRIP * length);
    for (int64_t w = 0; w < length / 8; w++) load_strided(text + 8 * w, length, strip->count, strip->letters[w]);
    if (length % 8 == 0) return;
    load_strided(text + length - 8, length, strip->count, strip->endings);
    for (int i = 0; i < strip->count; i++) strip->letters[length / 8][i] = strip->endings[i] >> (64 - length % 8 * 8);
}

INLINE void hash_evenly(const Strip *strip, int64_t length, uint64_t *restrict hashes) {
    for (int i = 0; i < strip->count; i++) hashes[i] = hash_integer(length * LENGTH_FACTOR ^ strip->letters[0][i]);
    for (int w = 1; 8 * w < length; w++) {
        const uint64_t *words = w < length / 8 ? strip->letters[w] : strip->endings;
        for (int i = 0; i < strip->count; i++) hashes[i] = hash_integer(hashes[i] ^ words[i]);
    }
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

/* Mirrored in scatter/ids.py. */
typedef struct {
    int64_t count, word_count; /* Only so many words have been written, since the others are 0 in all ids. */
    uint8_t *forms;
    uint64_t *words; /* by word, with room for the longest text's bytes, up to ID_WORDS */
    uint32_t *parts; /* NULL for a key, which decides no row's place */
    uint16_t *buckets;
    int64_t mode, part_count, in_hash_order, bucket_bits; /* as in grid.py and row_format.py */
} Ids;

INLINE void place_strip(const Ids *ids, const uint64_t *hashes, int64_t first, int count) {
    uint32_t *restrict parts = ids->parts + first, part_count = ids->part_count, bits = ids->bucket_bits, mode = ids->mode;
    uint16_t *restrict buckets = ids->buckets + first;
    if (ids->in_hash_order) {
        for (int i = 0; i < count; i++) parts[i] = hash_range(hashes[i], part_count << bits);
        for (int i = 0; i < count; i++) buckets[i] = parts[i] & ((1u << bits) - 1), parts[i] >>= bits;
        return;
    }
    for (int i = 0; i < count; i++) buckets[i] = (uint32_t)(hashes[i] >> 48) >> (16 - bits);
    for (int i = 0; i < count; i++) parts[i] = part_by_hash(hashes[i], mode, part_count);
}

enum { NOT_UPPER = 1, NOT_LOWER = 2 };

/* Gives each byte its value as a hexadecimal digit, and the alphabets that it is not in. */
INLINE void read_digits(const uint8_t *letters, int count, uint8_t *restrict digits, uint8_t *restrict flaws) {
    for (int i = 0; i < count; i++) {
        uint8_t letter = letters[i], as_digit = letter - '0', as_upper = letter - 'A', as_lower = letter - 'a';
        digits[i] = (letter & 64 ? letter + 9 : letter) & 15;
        flaws[i] = as_digit < 10 ? 0 : (as_upper < 6 ? 0 : NOT_UPPER) | (as_lower < 6 ? 0 : NOT_LOWER);
    }
}

INLINE void use_words(Ids *ids, int64_t first, int64_t digits) {
    while (16 * ids->word_count < digits) memset(ids->words + ids->word_count++ * ids->count, 0, first * sizeof *ids->words);
}

/* As `encode_strip`, for a whole strip of one length. Returns false unless it is all of one hexadecimal alphabet. */
INLINE bool encode_digits(const Strip *strip, int64_t length, Ids *ids, int64_t first) {
    uint64_t kinds[STRIP] = {0}, all_kinds = 0;
    use_words(ids, first, length);
    if (2 * ids->word_count > strip->words) return false;
    for (int w = 0; w < strip->words; w += 2) {
        uint64_t masks[2] = {strip->masks[w][0], strip->masks[w + 1][0]};
        if (!wide_join_digits(strip->letters + w, masks, STRIP, ids->words + w / 2 * ids->count + first, kinds)) return false;
    }
    for (int i = 0; i < STRIP; i++) all_kinds |= kinds[i];
    uint8_t *restrict forms = memset(ids->forms + first, ALPHABETS * length + UPPER_HEX, STRIP);
    if (!(all_kinds & EACH_BYTE(LOWER_LETTER))) return true;
    for (int i = 0; i < STRIP; i++) forms[i] += (kinds[i] & EACH_BYTE(LOWER_LETTER)) != 0;
    return !(all_kinds & EACH_BYTE(UPPER_LETTER));
}

INLINE void encode_strip(const Strip *strip, Ids *ids, int64_t first) {
    uint64_t flaws[STRIP] = {0}, own[STRIP], digits[2 * ID_WORDS][STRIP];
    int64_t most_digits = 0;
    int count = strip->count;
    for (int w = 0; w < strip->words; w++) {
        read_digits((const uint8_t *)strip->letters[w], 8 * count, (uint8_t *)digits[w], (uint8_t *)own);
        for (int i = 0; i < count; i++) flaws[i] |= own[i] & strip->masks[w][i];
    }
    uint8_t *restrict forms = ids->forms + first;
    uint64_t wide_forms[STRIP], are_bytes[STRIP], held_digits[STRIP]; /* by masks, or GCC does not vectorise */
    for (int i = 0; i < count; i++) {
        uint64_t not_upper = -(uint64_t)((flaws[i] & EACH_BYTE(NOT_UPPER)) != 0), length = strip->lengths[i];
        uint64_t not_hex = are_bytes[i] = not_upper & -(uint64_t)((flaws[i] & EACH_BYTE(NOT_LOWER)) != 0);
        uint64_t half_bytes = length + (length & not_hex), is_long = -(uint64_t)(half_bytes > LONGEST_ID);
        wide_forms[i] = (ALPHABETS * length + ((UPPER_HEX - not_upper) & ~not_hex)) | (is_long & LONG_FORM);
        held_digits[i] = half_bytes & ~is_long;
    }
    for (int i = 0; i < count; i++) forms[i] = wide_forms[i];
    for (int i = 0; i < count; i++) most_digits = larger(most_digits, held_digits[i]);
    use_words(ids, first, most_digits);
    static const uint64_t zeros[STRIP];
    for (int w = 0; w < ids->word_count; w++) {
        const uint64_t *letters = w < strip->words ? strip->letters[w] : zeros;
        const uint64_t *low = 2 * w < strip->words ? digits[2 * w] : zeros;
        const uint64_t *high = 2 * w < strip->words ? digits[2 * w + 1] : zeros;
        uint64_t *restrict words = ids->words + w * ids->count + first;
        for (int i = 0; i < count; i++) {
            uint64_t bytes = letters[i] & -(uint64_t)(strip->lengths[i] <= 8 * ID_WORDS), hex = low[i] | high[i] << 4;
            words[i] = are_bytes[i] ? bytes : hex;
        }
    }
}

/* Finds the UUIDs among a strip's ids that are held as bytes, and holds them as digits. */
INLINE void shorten_uuids(Ids *ids, int64_t first, int count) {
    if (!ids->parts || ids->word_count < ID_WORDS) return;
    uint64_t letters[4][STRIP], digits[4][STRIP], flaws[4][STRIP], forms[STRIP], *w[ID_WORDS];
    for (int at = 0; at < ID_WORDS; at++) w[at] = ids->words + at * ids->count + first;
    for (int i = 0; i < count; i++) {
        letters[0][i] = w[0][i];
        letters[1][i] = (w[1][i] >> 8 & UINT32_MAX) | w[1][i] >> 48 << 32 | w[2][i] << 48;
        letters[2][i] = (w[2][i] >> 24 & UINT32_MAX) | w[3][i] << 32;
        letters[3][i] = w[3][i] >> 32 | w[4][i] << 32;
    }
    for (int at = 0; at < 4; at++) read_digits((const uint8_t *)letters[at], 8 * count, (uint8_t *)digits[at], (uint8_t *)flaws[at]);
    for (int i = 0; i < count; i++) forms[i] = ids->forms[first + i];
    uint64_t kept[STRIP]; /* all ones unless it is a UUID */
    for (int i = 0; i < count; i++) {
        uint64_t flaw = flaws[0][i] | flaws[1][i] | flaws[2][i] | flaws[3][i];
        uint64_t not_upper = (flaw & EACH_BYTE(NOT_UPPER)) != 0, not_lower = (flaw & EACH_BYTE(NOT_LOWER)) != 0;
        uint64_t other = ((w[1][i] ^ EACH_BYTE('-')) & 0xff00000000ff) | ((w[2][i] ^ EACH_BYTE('-')) & 0xff00000000ff0000);
        kept[i] = -(uint64_t)((other | (forms[i] ^ (ALPHABETS * UUID_LENGTH + BYTES)) | (not_upper & not_lower)) != 0);
        forms[i] = (forms[i] & kept[i]) | ((UPPER_UUID + not_upper) & ~kept[i]);
    }
    for (int i = 0; i < count; i++) ids->forms[first + i] = forms[i];
    for (int at = 0; at < ID_WORDS; at++) {
        uint64_t *restrict words = w[at];
        for (int i = 0; i < count; i++)
            words[i] = (words[i] & kept[i]) | (at < 2 ? (digits[2 * at][i] | digits[2 * at + 1][i] << 4) & ~kept[i] : 0);
    }
}

/* For the chosen labels, or all. */
VECTORISED Status ids_encode(const Labels *given, const int64_t *chosen, Ids *ids) {
    Labels labels = *given;
    uint64_t hashes[STRIP];
    Strip strip = {0};
    for (int64_t first = 0; first < ids->count; first += STRIP) {
        strip.count = smaller(STRIP, ids->count - first);
        bool has_long = chosen ? fill(&strip, &labels, chosen, first) : fill(&strip, &labels, NULL, first);
        if (ids->parts) hash_strip(&strip, hashes);
        encode_strip(&strip, ids, first);
        shorten_uuids(ids, first, strip.count);
        for (int64_t i = first; has_long && i < first + strip.count; i++) {
            Text text = text_at(&labels, chosen ? chosen[i] : i);
            if (text.length > LONGEST_ID) ids->forms[i] = LONG_FORM, hashes[i - first] = hash_text(text);
        }
        if (ids->parts) place_strip(ids, hashes, first, strip.count);
    }
    return OK;
}

/* The same for texts of one length, of 8 to LONGEST_ID bytes, which lie one after another. */
VECTORISED Status ids_encode_evenly(const uint8_t *text, int64_t length, Ids *ids) {
    uint64_t hashes[STRIP];
    Strip strip = {.words = 2 * ((length + 15) / 16)};
    bool are_digits = true;
    for (int i = 0; i < STRIP; i++) {
        strip.lengths[i] = length;
        for (int w = 0; 8 * w < length; w++) strip.masks[w][i] = low_bits(8 * smaller(length - 8 * w, 8));
    }
    for (int64_t first = 0; first < ids->count; first += STRIP) {
        strip.count = smaller(STRIP, ids->count - first);
        fill_evenly(&strip, text + first * length, length);
        if (ids->parts) hash_evenly(&strip, length, hashes), place_strip(ids, hashes, first, strip.count);
        are_digits = vector_bits && are_digits && strip.count == STRIP && encode_digits(&strip, length, ids, first);
        if (!are_digits) encode_strip(&strip, ids, first), shorten_uuids(ids, first, strip.count);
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
    if (form == UPPER_UUID || form == LOWER_UUID) {
        uint8_t digits[LONGEST_ID];
        spell_id(ALPHABETS * 32 + (form == UPPER_UUID ? UPPER_HEX : LOWER_HEX), words, digits);
        memset(text, '-', UUID_LENGTH);
        memcpy(text, digits, 8), memcpy(text + 24, digits + 20, 12);
        for (int group = 0; group < 3; group++) memcpy(text + 9 + 5 * group, digits + 8 + 4 * group, 4);
        return UUID_LENGTH;
    }
    int length = smaller(form / ALPHABETS, LONGEST_ID), alphabet = form % ALPHABETS;
    if (alphabet == BYTES) memcpy(text, words, 8 * ID_WORDS);
    for (int at = 0; alphabet != BYTES && at < length; at += 8) {
        uint64_t letters = letters_of(words[at / 16] >> at % 16 / 2 & EACH_BYTE(15), alphabet);
        memcpy(text + at, &letters, 8);
    }
    return length;
}
