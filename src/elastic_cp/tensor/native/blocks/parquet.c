/* Decodes the simple kinds of Parquet pages: flat columns without nulls, whose values are plain, codes of a
 * dictionary, or packed differences. All else is MALFORMED, whether it is damaged or not, and is left to Arrow.
 * Nothing is read beyond a page's end. */
#include "bits.h"
#include "unread.h"
#include "wide.h"

enum { PLAIN_VALUES = 0, OLD_CODES = 2, DIFFERENCES = 5, CODES = 8 };
enum { TRUE_FIELD = 1, FALSE_FIELD, I32_FIELD = 5, I64_FIELD, BYTES_FIELD = 8, STRUCT_FIELD = 12 };
enum { DATA_PAGE = 0, DICTIONARY_PAGE = 2, DATA_PAGE_V2 = 3, LEVELS_IN_RUNS = 3, ABSENT = -1 };
enum { HEADER_FIELDS = 9, DEEPEST_STRUCT = 2, UNPACKED = 512, WRITTEN_AHEAD = 2048 };

/* Mirrored in input/formats/parquet_pages.py. Each text has COPIED_BYTES to spare. */
typedef struct {
    int64_t width; /* of a number, or 0 for text */
    int64_t keeps_codes, is_optional, words;
    const void *word_values; /* the dictionary's numbers, or its offsets */
    const uint8_t *word_text;
    void *values; /* numbers, codes, or offsets that begin with 0 */
    uint8_t *text;
    int64_t rows; /* so far */
} Column;

/* Mirrored too. Places count from the first of the bytes that were read. */
typedef struct {
    int64_t kind, rows, encoding, checksum /* or ABSENT */, is_compressed;
    int64_t header_at, body_at, content_at /* after the levels of version 2 */, end;
    int64_t size; /* of the content, once decompressed */
} Page;

INLINE Status read_varint(Unread *unread, uint64_t *number) {
    *number = 0;
    for (int shift = 0; shift < 64 && unread->at < unread->end; shift += 7) {
        *number |= (uint64_t)(*unread->at & 127) << shift;
        if (*unread->at++ < (shift < 63 ? 128 : 2)) return OK;
    }
    return MALFORMED;
}

INLINE Status read_signed(Unread *unread, uint64_t *number) {
    TRY(read_varint(unread, number));
    *number = *number >> 1 ^ -(*number & 1);
    return OK;
}

/* Reads a struct of Thrift's compact protocol. Keeps each field by its id: its number, or -1 less its type. */
static Status read_struct(Unread *unread, int64_t (*fields)[HEADER_FIELDS], int depth) {
    for (int64_t id = 0;;) {
        uint8_t byte;
        uint64_t number = 0;
        TRY(read_bytes(unread, &byte, 1));
        if (!byte) return OK;
        int type = byte & 15;
        if (byte < 16) return MALFORMED;
        if (type == STRUCT_FIELD && depth < DEEPEST_STRUCT) {
            TRY(read_struct(unread, fields, depth + 1));
        } else if (type == BYTES_FIELD && depth == DEEPEST_STRUCT) {
            TRY(read_varint(unread, &number));
            TRY(read_bytes(unread, NULL, number));
        } else if (type == I32_FIELD || (type == I64_FIELD && depth == DEEPEST_STRUCT)) {
            TRY(read_signed(unread, &number));
        } else if (!depth || (type != TRUE_FIELD && type != FALSE_FIELD)) {
            return MALFORMED;
        }
        if ((id += byte >> 4) < HEADER_FIELDS && depth < DEEPEST_STRUCT)
            fields[depth][id] = type == I32_FIELD ? (int64_t)(uint32_t)number : -1 - type;
    }
}

/* Up to UNPACKED numbers of up to 32 bits. Fills up to a multiple of 8. */
INLINE Status unpack(Unread *unread, int64_t count, int64_t bits, uint32_t *restrict numbers) {
    const uint8_t *at = unread->at;
    uint8_t last[4 * UNPACKED + 64];
    uint64_t bytes = (count * bits + 7) / 8, mask = low_bits(bits);
    TRY(read_bytes(unread, NULL, bytes));
    if (unread->end - unread->at < 64) memset(last + bytes, 0, 64), at = memcpy(last, at, bytes);
    for (uint64_t i = unpack_by_eights(at, bytes + 64, 0, bits, count, numbers); i < (uint64_t)count; i++)
        numbers[i] = load(at + i * bits / 8, 8) >> i * bits % 8 & mask;
    return OK;
}

/* Numbers in runs, each of one repeated or of several packed. */
typedef struct {
    Unread unread;
    int64_t bits, left; /* of this run */
    bool is_packed;
    uint32_t repeated;
} Runs;

/* Reads at least one number, and at most `*count` or UNPACKED. Sets `*count`. */
INLINE Status read_runs(Runs *runs, int64_t *count, uint32_t *restrict numbers) {
    if (!runs->left) {
        uint64_t header;
        TRY(read_varint(&runs->unread, &header));
        if (header < 2 || header > INT32_MAX / 4) return MALFORMED;
        runs->is_packed = header & 1, runs->repeated = 0;
        runs->left = header / 2 * (runs->is_packed ? 8 : 1);
        if (!runs->is_packed) TRY(read_bytes(&runs->unread, &runs->repeated, (runs->bits + 7) / 8));
        if (runs->repeated > low_bits(runs->bits)) return MALFORMED;
        if (runs->is_packed && runs->left / 8 * runs->bits > runs->unread.end - runs->unread.at) return MALFORMED;
    }
    runs->left -= *count = smaller(smaller(*count, UNPACKED), runs->left);
    if (runs->is_packed) return unpack(&runs->unread, *count, runs->bits, numbers);
    for (int64_t i = 0; i < *count; i += 8)
        for (int lane = 0; lane < 8; lane++) numbers[i + lane] = runs->repeated;
    return OK;
}

/* Takes the definition levels of an optional column. */
static Status require_no_nulls(const uint8_t *levels, int64_t bytes, int64_t rows) {
    Runs runs = {{levels, levels + bytes}, 1};
    for (int64_t count; (count = rows); rows -= count) {
        uint32_t numbers[UNPACKED];
        TRY(read_runs(&runs, &count, numbers));
        for (int64_t i = 0; i < (runs.is_packed ? count : 1); i++)
            if (!numbers[i]) return MALFORMED;
        if (!runs.is_packed) count = smaller(rows, count + runs.left), runs.left = 0;
    }
    return OK;
}

/* Reads a header and passes over its page, which may end beyond the bytes. */
static Status read_header(const uint8_t *bytes, int64_t count, bool is_optional, bool has_codec, Page *page) {
    int64_t fields[DEEPEST_STRUCT][HEADER_FIELDS], *own = fields[1], levels = 0;
    Unread unread = {bytes + page->header_at, bytes + count};
    TRY(read_struct(&unread, memset(fields, ABSENT, sizeof fields), 0));
    int64_t kind = fields[0][1], size = fields[0][2], stored = fields[0][3], body_at = unread.at - bytes;
    int struct_id = kind == DATA_PAGE ? 5 : kind == DICTIONARY_PAGE ? 7 : kind == DATA_PAGE_V2 ? 8 : 0;
    if (fields[0][struct_id] != -1 - STRUCT_FIELD || (uint64_t)(size | stored) > INT32_MAX || own[1] <= 0)
        return MALFORMED;
    if (kind == DICTIONARY_PAGE && (own[1] > size || (own[2] != PLAIN_VALUES && own[2] != OLD_CODES))) return MALFORMED;
    if (kind == DATA_PAGE && (own[3] < 0 || own[4] < 0 || (is_optional && own[3] != LEVELS_IN_RUNS))) return MALFORMED;
    if (kind == DATA_PAGE_V2) {
        if (own[2] || own[3] != own[1] || own[6] || (levels = own[5]) < 0 || levels > smaller(size, stored)) return MALFORMED;
        if (is_optional && body_at + stored <= count) TRY(require_no_nulls(unread.at, levels, own[1]));
        has_codec &= own[7] != -1 - FALSE_FIELD;
    }
    int64_t encoding = kind == DICTIONARY_PAGE ? PLAIN_VALUES : own[kind == DATA_PAGE ? 2 : 4];
    *page = (Page){kind,    own[1],           encoding,         fields[0][4], has_codec, page->header_at,
                   body_at, body_at + levels, body_at + stored, (has_codec ? size : stored) - levels};
    return OK;
}

/* Lists up to `*found` pages, until they have the rows. The last may be cut off. So may a header, and therefore
 * only the first one's flaws are reported. */
Status parquet_find_pages(const uint8_t *bytes, int64_t count, int64_t is_optional, int64_t has_codec, int64_t rows,
                          Page *pages, int64_t *found) {
    int64_t most = *found, at = 0;
    for (*found = 0; *found < most && rows > 0 && at < count; at = pages[(*found)++].end) {
        Page *page = &pages[*found];
        page->header_at = at;
        if (read_header(bytes, count, is_optional, has_codec, page) != OK) break;
        rows -= page->kind == DICTIONARY_PAGE ? 0 : page->rows;
    }
    return *found ? OK : MALFORMED;
}

INLINE void append_coded(Column *column, const uint32_t *restrict codes, int64_t count) {
    uint32_t *restrict narrow = (uint32_t *)column->values + column->rows;
    const uint32_t *words = column->word_values;
    if (column->keeps_codes) {
        memcpy(narrow, codes, count * sizeof *codes);
    } else if (column->width == 4) {
        look_up(words, codes, count, narrow);
    } else if (column->width == 8) {
        uint64_t *restrict wide = (uint64_t *)column->values + column->rows;
        for (int64_t i = 0; i < count; i++) wide[i] = ((const uint64_t *)column->word_values)[codes[i]];
    } else {
        for (int64_t i = 0; i < count; i++) {
            uint32_t start = words[codes[i]], length = words[codes[i] + 1] - start;
            copy_text(column->text + narrow[i], column->word_text + start, length);
            narrow[i + 1] = narrow[i] + length;
        }
    }
    column->rows += count;
}

INLINE Status read_codes(Column *column, Unread unread, int64_t rows) {
    uint8_t bits;
    TRY(read_bytes(&unread, &bits, 1));
    if (bits > 32) return MALFORMED;
    Runs runs = {unread, bits};
    for (int64_t held; rows; rows -= held) {
        uint32_t codes[2 * UNPACKED], greatest = 0;
        for (int64_t count = held = 0; held < UNPACKED && (count = rows - held); held += count)
            TRY(read_runs(&runs, &count, codes + held));
        for (int64_t i = 0; i < held; i++) greatest = codes[i] > greatest ? codes[i] : greatest;
        if (greatest >= column->words) return MALFORMED;
        append_coded(column, codes, held);
    }
    return OK;
}

/* Copies up to `most` texts while they have this length, and returns how many. `at_once` bytes hold one, unless 0. */
INLINE int64_t copy_alike(Unread *unread, int64_t length, int at_once, int64_t most, uint8_t *restrict text) {
    const uint8_t *at = unread->at;
    int64_t copied = 0, step = 4 + length;
    for (int64_t left = smaller(unread->end - at - COPIED_BYTES, most * step); (left -= step) >= 0; at += step, copied++) {
        if (*(const Unaligned32 *)at != length) break;
        __builtin_prefetch(text + copied * length + WRITTEN_AHEAD, 1);
        if (at_once) memcpy(text + copied * length, at + 4, at_once);
        for (int64_t done = 0; !at_once && done < length; done += COPIED_BYTES)
            memcpy(text + copied * length + done, at + 4 + done, COPIED_BYTES);
    }
    unread->at = at;
    return copied;
}

INLINE Status read_texts(Column *column, Unread unread, int64_t rows) {
    uint32_t *restrict offsets = (uint32_t *)column->values + column->rows, used = *offsets;
    uint8_t *restrict text = column->text;
    for (int64_t i = 1; i <= rows; i++) {
        uint32_t length;
        TRY(read_bytes(&unread, &length, 4));
        if (length <= COPIED_BYTES && unread.end - unread.at >= COPIED_BYTES)
            copy_text(text + used, unread.at, length), unread.at += length;
        else
            TRY(read_bytes(&unread, text + used, length));
        offsets[i] = used += length;
        /* Ids mostly have one length. Expecting it spares the wait for each before the next can be found. */
        int64_t most = unread.end - unread.at > COPIED_BYTES && load(unread.at, 4) == length ? rows - i : 0;
        int64_t copied = length <= COPIED_BYTES / 2 ? copy_alike(&unread, length, COPIED_BYTES / 2, most, text + used)
                                                    : copy_alike(&unread, length, 0, most, text + used);
        for (int64_t k = 1; k <= copied; k++) offsets[i + k] = used + (uint32_t)k * length;
        i += copied, used += copied * length;
    }
    column->rows += rows;
    return OK;
}

/* Adds up to UNPACKED differences to `*last`, one after another. */
INLINE Status read_miniblock(Column *column, Unread *unread, int64_t count, int bits, uint64_t least, uint64_t *last) {
    uint64_t steps[UNPACKED], sum = *last;
    if (bits <= 32) {
        uint32_t narrow[UNPACKED];
        TRY(unpack(unread, count, bits, narrow));
        for (int64_t i = 0; i < count; i++) steps[i] = least + narrow[i];
    } else {
        uint8_t bytes[8 * UNPACKED + 16];
        TRY(read_bytes(unread, bytes, (count * bits + 7) / 8));
        for (int64_t i = 0; i < count; i++) {
            unsigned __int128 two_words;
            memcpy(&two_words, bytes + i * bits / 8, 16);
            steps[i] = least + (two_words >> i * bits % 8 & low_bits(bits));
        }
    }
    if (column->width == 4) {
        uint32_t *restrict out = (uint32_t *)column->values + column->rows;
        UNROLLED for (int64_t i = 0; i < count; i++) out[i] = sum += steps[i];
    } else {
        uint64_t *restrict out = (uint64_t *)column->values + column->rows;
        UNROLLED for (int64_t i = 0; i < count; i++) out[i] = sum += steps[i];
    }
    column->rows += count, *last = sum;
    return OK;
}

INLINE Status read_differences(Column *column, Unread unread, int64_t rows) {
    uint64_t block, miniblocks, total, last, least;
    TRY(read_varint(&unread, &block));
    TRY(read_varint(&unread, &miniblocks));
    TRY(read_varint(&unread, &total));
    TRY(read_signed(&unread, &last));
    if (block > INT32_MAX || block % 128 || !miniblocks || miniblocks > block || block % (32 * miniblocks))
        return MALFORMED;
    if (total != (uint64_t)rows-- || (column->width == 4 && (int64_t)last != (int32_t)last)) return MALFORMED;
    memcpy((uint8_t *)column->values + column->width * column->rows++, &last, column->width);
    while (rows) {
        TRY(read_signed(&unread, &least));
        const uint8_t *widths = unread.at;
        TRY(read_bytes(&unread, NULL, miniblocks));
        for (uint64_t m = 0; m < miniblocks && rows; m++) {
            int64_t bytes = block / miniblocks / 8 * widths[m];
            if (widths[m] > 8 * column->width || bytes > unread.end - unread.at) return MALFORMED;
            for (int64_t left = block / miniblocks, count; (count = smaller(smaller(left, rows), UNPACKED));) {
                TRY(read_miniblock(column, &unread, count, widths[m], least, &last));
                left -= count, rows -= count;
            }
        }
    }
    return OK;
}

INLINE Status read_values(Column *column, Unread unread, int64_t rows, int64_t encoding) {
    if (encoding == CODES || encoding == OLD_CODES) return read_codes(column, unread, rows);
    if (encoding == DIFFERENCES && column->width) return read_differences(column, unread, rows);
    if (encoding != PLAIN_VALUES || column->keeps_codes) return MALFORMED;
    if (!column->width) return read_texts(column, unread, rows);
    TRY(read_bytes(&unread, (uint8_t *)column->values + column->width * column->rows, column->width * rows));
    column->rows += rows;
    return OK;
}

/* Appends the values of pages whose contents follow each other. The column has room for them: for texts, the
 * pages' bytes or the longest words. */
VECTORISED Status parquet_read_pages(Column *column, const uint8_t *contents, const Page *pages, int64_t count) {
    for (const Page *page = pages; page < pages + count; contents += page++->size) {
        Unread unread = {contents, contents + page->size};
        if (page->kind == DATA_PAGE && column->is_optional) {
            uint32_t level_bytes;
            TRY(read_bytes(&unread, &level_bytes, 4));
            TRY(read_bytes(&unread, NULL, level_bytes));
            TRY(require_no_nulls(contents + 4, level_bytes, page->rows));
        }
        TRY(read_values(column, unread, page->rows, page->encoding));
    }
    return OK;
}
