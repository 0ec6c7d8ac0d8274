/* Cuts delimited text without quotes into columns. Unless every line has a cell for each, and ends in a line
 * feed with or without a carriage return, the text is MALFORMED here, and is left to Arrow. */
#include "common.h"

enum { SCANNED_BYTES = 64 };

/* A bit for each of the bytes that is the delimiter or a line feed. */
INLINE uint64_t cell_ends_in(const uint8_t *text, int count, uint8_t delimiter) {
    uint8_t is_end[SCANNED_BYTES] = {0};
    uint64_t ends = 0;
    for (int i = 0; i < count; i++) is_end[i] = (text[i] == delimiter) | (text[i] == '\n');
    for (int i = 0; i < SCANNED_BYTES; i += 8) ends |= load(is_end + i, 8) * 0x0102040810204080 >> 56 << i;
    return ends;
}

/* Counts the line feeds and the carriage returns. */
VECTORISED Status delimited_count_lines(const uint8_t *text, int64_t bytes, int64_t *counts) {
    int64_t feeds = 0, returns = 0, at = 0;
    for (; at + 3 * SCANNED_BYTES <= bytes; at += 3 * SCANNED_BYTES) {
        uint8_t own_feeds = 0, own_returns = 0;
        for (int i = 0; i < 3 * SCANNED_BYTES; i++) own_feeds += text[at + i] == '\n', own_returns += text[at + i] == '\r';
        feeds += own_feeds, returns += own_returns;
    }
    for (; at < bytes; at++) feeds += text[at] == '\n', returns += text[at] == '\r';
    counts[0] = feeds, counts[1] = returns;
    return OK;
}

/* Finds where each cell starts, line by line, and the end. `starts` has room for SCANNED_BYTES more. Adds each
 * column's bytes, with its delimiters, to `sizes`. Either every line has one carriage return, or none has. */
VECTORISED Status delimited_find_cells(const uint8_t *text, int64_t bytes, int64_t delimiter, int64_t lines,
                                       int64_t width, int64_t has_returns, uint32_t *restrict starts,
                                       uint32_t *restrict sizes) {
    int64_t found = starts[0] = 0;
    for (int64_t at = 0, checked = 0; at < bytes; at += SCANNED_BYTES) {
        uint64_t ends = at + SCANNED_BYTES <= bytes ? cell_ends_in(text + at, SCANNED_BYTES, delimiter)
                                                    : cell_ends_in(text + at, bytes - at, delimiter);
        uint32_t *next = starts + 1 + found;
        if ((found += __builtin_popcountll(ends)) > lines * width) return MALFORMED;
        while (ends) /* Eight at a time, since the end of an exact loop cannot be foreseen. */
            for (int i = 0; i < 8; i++, ends &= ends - 1) *next++ = at + 1 + __builtin_ctzll(ends | (uint64_t)1 << 63);
        for (; checked + width <= found; checked += width) {
            const uint32_t *line = starts + checked;
            if (text[line[width] - 1] != '\n' || (has_returns && text[line[width] - 2] != '\r')) return MALFORMED;
            for (int64_t i = 0; i < width; i++) sizes[i] += line[i + 1] - line[i];
        }
    }
    return found == lines * width && starts[found] == bytes ? OK : MALFORMED;
}

/* Mirrored in input/formats/unquoted.py. The text has COPIED_BYTES to spare. */
typedef struct {
    int64_t place;
    uint32_t *offsets; /* The first is 0. */
    uint8_t *text;
} Column;

Status delimited_copy_cells(const uint8_t *text, int64_t lines, int64_t width, int64_t has_returns,
                            const uint32_t *starts, const Column *columns, int64_t count) {
    int64_t last_padded = (int64_t)starts[lines * width] - COPIED_BYTES;
    for (int64_t first = 0; first < lines; first += STRIP)
        for (int64_t c = 0; c < count; c++) {
            Column column = columns[c];
            uint32_t ending = 1 + (has_returns && column.place == width - 1), used = column.offsets[first];
            const uint32_t *cell = starts + first * width + column.place;
            for (int64_t line = first; line < smaller(first + STRIP, lines); cell += width) {
                uint32_t length = cell[1] - cell[0] - ending;
                if (cell[0] <= last_padded)
                    copy_text(column.text + used, text + cell[0], length);
                else
                    memcpy(column.text + used, text + cell[0], length);
                column.offsets[++line] = used += length;
            }
        }
    return OK;
}
