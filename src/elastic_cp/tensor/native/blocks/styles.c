/* Which kinds of byte a column's labels are made of. `labelling/styles.py` weighs them. */
#include "common.h"

enum { LOWER = 1, UPPER = 2, DASH = 4, WRAPPING = 8, POINT = 16, COMMA = 32, CLOCK = 64, SPACING = 128, OTHER = 256 };
enum { LABELS_AT_ONCE = 1024, LONGEST_TOLD = 63 };

static inline bool is_digit(uint8_t byte) { return (uint8_t)(byte - '0') <= 9; }

static unsigned kind_of(uint8_t byte) {
    if (is_digit(byte) || byte == ':') return 0;
    if ((uint8_t)(byte - 'a') < 6) return LOWER;
    if ((uint8_t)(byte - 'A') < 6) return UPPER;
    if (byte == '{' || byte == '}') return WRAPPING;
    if (byte == ' ' || byte == 'T' || byte == '/') return SPACING;
    return byte == '-' ? DASH : byte == '.' ? POINT : byte == ',' ? COMMA : OTHER;
}

/* Those up to the first byte of no known kind. */
static unsigned kinds_of_label(const uint8_t *letters, int64_t length, const uint16_t *kinds) {
    bool is_prefixed = length > 2 && letters[1] == 'x' && (letters[0] == '0' || letters[0] == '\\');
    unsigned found = is_prefixed ? WRAPPING : 0;
    for (int64_t i = is_prefixed ? 2 : 0; i < length && found < OTHER; i++) {
        found |= kinds[letters[i]];
        if (letters[i] == ':' && i + 2 < length && is_digit(letters[i + 1]) && is_digit(letters[i + 2]))
            found |= i + 3 < length && is_digit(letters[i + 3]) ? 0 : CLOCK;
    }
    return found;
}

/* Whether there is a byte that `spellings.is_bare` rules out. */
VECTORISED static bool has_marks(const int8_t *text, int64_t count) {
    uint8_t found = 0;
    for (int64_t i = 0; i < count; i++) found |= (text[i] <= ' ') | (text[i] == '.') | ((uint8_t)(text[i] - '+') <= ',' - '+');
    return found;
}

/* The kinds of labels that have one length and one case, and are all bare hexadecimal digits or all have a
 * UUID's four dashes. Otherwise OTHER. Most ids are so, and this needs no loop over labels' bytes. */
VECTORISED static unsigned kinds_if_uniform(const int32_t *offsets, const uint8_t *text, int64_t count) {
    int32_t length = offsets[1] - offsets[0], uneven = 0, dashes = 0;
    for (int64_t i = 0; i < count; i++) uneven |= (offsets[i + 1] - offsets[i]) ^ length;
    if (uneven) return OTHER;
    uint8_t lower = 0, upper = 0, dash = 0, unknown = 0;
    for (int64_t i = offsets[0], end = offsets[count]; i < end; i++) {
        uint8_t is_lower = (uint8_t)(text[i] - 'a') < 6, is_upper = (uint8_t)(text[i] - 'A') < 6;
        uint8_t is_dash = text[i] == '-';
        lower |= is_lower, upper |= is_upper, dash |= is_dash;
        unknown |= !(is_lower | is_upper | is_dash | is_digit(text[i]));
    }
    if (unknown || (lower && upper)) return OTHER;
    for (int64_t i = offsets[0], end = dash ? offsets[count] : 0; i < end; i++) dashes += text[i] == '-';
    return dash && dashes != 4 * count ? OTHER : lower * LOWER | upper * UPPER | dash * DASH;
}

/* For each set of kinds, `lengths` gets a bit for the length of each label that has just those, unless it is NULL.
 * If `*stops` is set, it stops at the first mark, and `*stops` then says whether there was one. */
Status styles_scan(const int32_t *offsets, const uint8_t *text, int64_t count, uint64_t *restrict lengths, bool *stops) {
    uint16_t kinds[256];
    for (unsigned byte = 0; byte < 256; byte++) kinds[byte] = kind_of(byte);
    for (int64_t start = 0; start < count; start += LABELS_AT_ONCE) {
        int64_t end = smaller(start + LABELS_AT_ONCE, count), bytes = offsets[end] - offsets[start];
        unsigned common = lengths ? kinds_if_uniform(offsets + start, text, end - start) : OTHER;
        if (*stops && common == OTHER && has_marks((const int8_t *)text + offsets[start], bytes)) return OK;
        for (int64_t i = start; lengths && i < (common == OTHER ? end : start + 1); i++) {
            int64_t length = offsets[i + 1] - offsets[i];
            unsigned own = common == OTHER ? kinds_of_label(text + offsets[i], length, kinds) : common;
            lengths[own] |= (uint64_t)1 << smaller(length, LONGEST_TOLD);
        }
    }
    *stops = false;
    return OK;
}
