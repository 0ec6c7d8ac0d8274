/* Loops over a batch's columns, each of which takes NumPy several passes. */
#include "common.h"

enum { QUARTER_S = 900, HOUR_S = 3600, HOURS_A_WEEK = 168, FIRST_HOUR = 72 /* 1970 began on a Thursday. */ };
enum { LOOKED_AT_ONCE = 1 << 14 /* items, between two chances to stop early */ };

/* Whole weeks that make every time since the year 1 positive. */
#define OFFSET_S ((uint64_t)HOUR_S * HOURS_A_WEEK << 17)

/* Times within 68 years of a strip's first are divided in 32 bits, which vector instructions can do. */
VECTORISED Status columns_split_times(const int64_t *times, int64_t count, int32_t *restrict quarters,
                                      uint16_t *restrict seconds) {
    for (int64_t start = 0; start < count; start += STRIP) {
        int64_t end = smaller(start + STRIP, count), first = times[start] / QUARTER_S - INT32_MAX / QUARTER_S;
        uint64_t all_bits = 0;
        for (int64_t i = start; i < end; i++) {
            uint64_t since = times[i] - first * QUARTER_S;
            all_bits |= since;
            quarters[i] = (uint32_t)first + (uint32_t)since / QUARTER_S, seconds[i] = (uint32_t)since % QUARTER_S;
        }
        for (int64_t i = start; all_bits > UINT32_MAX && i < end; i++) {
            quarters[i] = (times[i] + OFFSET_S) / QUARTER_S - OFFSET_S / QUARTER_S;
            seconds[i] = (times[i] + OFFSET_S) % QUARTER_S;
        }
    }
    return OK;
}

VECTORISED static void find_length_range(const int32_t *offsets, int64_t count, int32_t *ends) {
    int32_t shortest = INT32_MAX, longest = 0;
    for (int64_t i = 0; i < count; i++) {
        int32_t length = offsets[i + 1] - offsets[i];
        shortest = length < shortest ? length : shortest, longest = length > longest ? length : longest;
    }
    ends[0] = shortest, ends[1] = longest;
}

Status columns_length_range(const int32_t *offsets, int64_t count, int32_t *ends) {
    find_length_range(offsets, count, ends);
    return OK;
}

VECTORISED Status columns_hours_of_week(const int64_t *times, int64_t count, uint32_t *restrict hours) {
    for (int64_t start = 0; start < count; start += STRIP) {
        int64_t end = smaller(start + STRIP, count);
        for (int64_t i = start; i < end; i++) hours[i] = (times[i] + OFFSET_S) / HOUR_S;
        for (int64_t i = start; i < end; i++) hours[i] = (hours[i] + FIRST_HOUR) % HOURS_A_WEEK;
    }
    return OK;
}

Status columns_mark_codes(const uint32_t *codes, int64_t count, bool *restrict is_used, uint64_t known) {
    for (int64_t start = 0; start < count && (!start || memchr(is_used, false, known)); start += LOOKED_AT_ONCE)
        for (int64_t i = start, end = smaller(start + LOOKED_AT_ONCE, count); i < end; i++) {
            if (codes[i] >= known) return MALFORMED;
            is_used[codes[i]] = true;
        }
    return OK;
}

/* Adds up each code's rows, and its runs of neighbouring rows. `rows` are those of the codes, or NULL for all. */
Status columns_tally(const uint32_t *codes, const int64_t *rows, int64_t count, int64_t *restrict row_counts,
                     int64_t *restrict run_counts) {
    for (int64_t i = 0; i < count; i++) {
        row_counts[codes[i]]++;
        run_counts[codes[i]] += !i || ((codes[i] != codes[i - 1]) | (rows && rows[i] != rows[i - 1] + 1));
    }
    return OK;
}

Status columns_recode(const uint32_t *codes, int64_t count, const uint32_t *new_codes, uint64_t known,
                      uint32_t *restrict out) {
    for (int64_t i = 0; i < count; i++) {
        if (codes[i] >= known) return MALFORMED;
        out[i] = new_codes[codes[i]];
    }
    return OK;
}

/* Finds the length of the shortest text that begins with a digit, and of the longest number with an idle zero
 * in front. Both are 0 if there is none. */
Status columns_find_numerals(const int32_t *offsets, const uint8_t *text, int64_t count, int64_t *lengths) {
    int64_t shortest = INT64_MAX, padded = 1;
    int32_t ends[2];
    find_length_range(offsets, count, ends);
    for (int64_t i = 0; i < count && (shortest > ends[0] || padded < ends[1]); i++) {
        const uint8_t *letters = text + offsets[i];
        int64_t length = offsets[i + 1] - offsets[i], digits = 0;
        if (length < shortest && length && (uint8_t)(letters[0] - '0') <= 9) shortest = length;
        if (length <= padded || letters[0] != '0') continue;
        while (digits < length && (uint8_t)(letters[digits] - '0') <= 9) digits++;
        if (digits == length) padded = length;
    }
    lengths[0] = shortest == INT64_MAX ? 0 : shortest;
    lengths[1] = padded == 1 ? 0 : padded;
    return OK;
}

/* Gives each text's first and last byte, or 0 for an empty one. */
Status columns_find_ends(const int32_t *offsets, const uint8_t *text, int64_t count, uint8_t *restrict firsts,
                         uint8_t *restrict lasts) {
    for (int64_t i = 0; i < count; i++) {
        bool is_empty = offsets[i] == offsets[i + 1];
        firsts[i] = is_empty ? 0 : text[offsets[i]], lasts[i] = is_empty ? 0 : text[offsets[i + 1] - 1];
    }
    return OK;
}
