/* The loops behind tensor/stored/. */
#include "packed.h"
#include "rows.h"
#include "wide.h"

/* Of the given rows, or else of the first `count`. */
VECTORISED Status stored_unpack(const Packed *packed, const int64_t *rows, int64_t count, uint64_t *restrict numbers) {
    Packed column = *packed;
    if (rows || column.bits > NARROW_BITS) {
        for (int64_t i = 0; i < count; i++) numbers[i] = number_at(column, rows ? rows[i] : i);
        return OK;
    }
    for (int64_t start = 0; start < count; start += STRIP) {
        uint32_t strip[STRIP];
        unpack_strip(column, start, count, strip);
        for (int i = 0, own = smaller(STRIP, count - start); i < own; i++) numbers[start + i] = strip[i] + column.least;
    }
    return OK;
}

/* Appends `together` numbers at a time, from `first` on, as far as `count` allows. Returns where it stopped. */
INLINE int64_t append(const uint64_t *numbers, int64_t count, uint64_t least, int bits, int together, int64_t first,
                      uint8_t *restrict out) {
    uint64_t bit = first * bits, word = out[bit / 8];
    int64_t at = first;
    for (; at + together <= count; at += together) {
        for (int i = 0; i < together; i++) word |= (numbers[at + i] - least) << (bit % 8 + i * bits);
        memcpy(out + bit / 8, &word, 8);
        word = bits == 64 ? 0 : word >> ((bit % 8 + together * bits) & -8);
        bit += together * bits;
    }
    return at;
}

VECTORISED Status stored_pack(const uint64_t *numbers, int64_t count, uint64_t least, int64_t bits, uint8_t *out) {
    int64_t done = bits <= 14 ? append(numbers, count, least, bits, 4, 0, out) : 0;
    append(numbers, count, least, bits, 1, done, out);
    return OK;
}

VECTORISED Status stored_range(const int64_t *numbers, int64_t count, Range *found) {
    Range range = {INT64_MAX, INT64_MIN};
    for (int64_t i = 0; i < count; i++)
        range = (Range){smaller(range.least, numbers[i]), larger(range.greatest, numbers[i])};
    *found = range;
    return OK;
}

/* A field of up to 32 bits in rows of words. Mirrored in stored/columns.py. */
typedef struct {
    const uint64_t *words;
    int64_t stride, shift;
    uint64_t mask, base;
} Narrow;

INLINE void load_narrow(Narrow field, int64_t start, int count, uint32_t *restrict numbers) {
    const uint64_t *from = field.words + start * field.stride;
    if (field.stride == 1) /* the usual cases, as constants */
        for (int64_t i = 0; i < count; i++) numbers[i] = from[i] >> field.shift & field.mask;
    else if (field.stride == 2)
        for (int64_t i = 0; i < count; i++) numbers[i] = from[2 * i] >> field.shift & field.mask;
    else
        for (int64_t i = 0; i < count; i++) numbers[i] = from[i * field.stride] >> field.shift & field.mask;
}

/* Mirrored in stored/columns.py. */
typedef struct {
    Narrow field;
    int32_t *table; /* Unless NULL, its entries are packed in the place of the numbers. One of -1 first gets `used`. */
    int64_t *used, *tally /* of the numbers, or NULL */;
    Range range;
    int64_t end; /* of the packed bytes */
} NarrowColumn;

/* Gives each row's entry in the table, or else its number without the base, and their range. */
INLINE Range load_column(const NarrowColumn *column, int64_t count, uint32_t *restrict out) {
    const Narrow *field = &column->field;
    int32_t *table = column->table;
    int64_t *used = column->used, *tally = column->tally ? column->tally + field->base : NULL;
    uint32_t least = UINT32_MAX, greatest = 0, codes[STRIP];
    for (int64_t start = 0; start < count; start += STRIP, out += STRIP) {
        int own = smaller(STRIP, count - start);
        load_narrow(*field, start, own, table ? codes : out);
        if (tally) UNROLLED for (int i = 0; i < own; i++) tally[(table ? codes : out)[i]]++;
        if (table) {
            int32_t *entries = table + field->base, signs = 0;
            look_up((uint32_t *)entries, codes, own, out);
            for (int i = 0; i < own; i++) signs |= out[i];
            for (int i = 0; signs < 0 && i < own; i++) {
                if ((int32_t)out[i] >= 0) continue;
                if (entries[codes[i]] < 0) entries[codes[i]] = (*used)++;
                out[i] = entries[codes[i]];
            }
        }
        for (int i = 0; i < own; i++) least = out[i] < least ? out[i] : least, greatest = out[i] > greatest ? out[i] : greatest;
    }
    return (Range){least, greatest};
}

/* As `stored_pack`. Eight short numbers fill whole bytes, so they need not wait for the eight before. */
INLINE void pack_narrow(const uint32_t *numbers, int64_t count, uint64_t least, int64_t bits, uint8_t *out) {
    for (; count > 0; count -= STRIP, numbers += STRIP, out += STRIP / 8 * bits) {
        uint64_t words[STRIP];
        if (bits > 16 || count < STRIP + 64) {
            for (int i = 0; i < smaller(STRIP, count); i++) words[i] = numbers[i];
            out[0] = 0, append(words, smaller(STRIP, count), least, bits, 1, 0, out);
            continue;
        }
        uint32_t pairs[STRIP / 2], base = least;
        for (int i = 0; i < STRIP / 2; i++) pairs[i] = (numbers[2 * i] - base) | (numbers[2 * i + 1] - base) << bits;
        for (int i = 0; i < STRIP / 4; i++) words[i] = pairs[2 * i] | (uint64_t)pairs[2 * i + 1] << 2 * bits;
        UNROLLED for (int i = 0; i < STRIP / 8; i++) {
            uint64_t low = words[2 * i] | words[2 * i + 1] << 2 * bits << 2 * bits, high = words[2 * i + 1] >> (64 - 4 * bits);
            memcpy(out + i * bits, &low, 8), memcpy(out + i * bits + 8, &high, 8);
        }
    }
}

/* Packs the columns one after another. `out` has room for 4 bytes a row and PADDING for each, and `numbers` for the rows. */
VECTORISED Status stored_pack_columns(NarrowColumn *columns, int64_t count, int64_t rows, uint32_t *numbers, uint8_t *out) {
    for (int64_t at = 0, end = 0; at < count; columns[at++].end = end) {
        Range range = load_column(columns + at, rows, numbers);
        int64_t bits = bits_for(range.greatest - range.least), bytes = (rows * bits + 7) / 8;
        uint64_t base = columns[at].table ? 0 : columns[at].field.base;
        columns[at].range = (Range){base + range.least, base + range.greatest};
        if (!bits) continue;
        pack_narrow(numbers, rows, range.least, bits, out + end);
        memset(out + end + bytes, 0, PADDING), end += bytes + PADDING;
    }
    return OK;
}

/* Marks the rows whose numbers are marked in the table. */
VECTORISED Status stored_mark_listed(const Narrow *field, int64_t rows, const bool *table, bool *restrict are_marked) {
    uint32_t codes[STRIP];
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        load_narrow(*field, start, count, codes);
        UNROLLED for (int i = 0; i < count; i++) are_marked[start + i] |= table[field->base + codes[i]];
    }
    return OK;
}

/* Gives each label the number of its rows that are among some rising ones. */
Status stored_holding(const uint32_t *lengths, int64_t labels, const int64_t *rows, int64_t count, uint32_t *restrict held) {
    for (int64_t label = 0, end = 0, at = 0; label < labels; label++) {
        int64_t first = at, last = at + lengths[label] - 1;
        end += lengths[label];
        if (last < count && last >= first && rows[last] < end) at = last + 1;
        while (at < count && rows[at] < end) at++;
        held[label] = at - first;
    }
    return OK;
}

/* Closes the gaps of some rising rows of so many words. */
Status stored_remove(uint64_t *words, int64_t count, int64_t width, const int64_t *rows, int64_t removed) {
    for (int64_t at = 0; at < removed; at++) {
        int64_t first = rows[at] + 1, end = at + 1 < removed ? rows[at + 1] : count;
        memmove(words + (first - at - 1) * width, words + first * width, (end - first) * width * sizeof *words);
    }
    return OK;
}

Status stored_tally(const int64_t *codes, int64_t count, int64_t amount, int64_t *restrict sums) {
    UNROLLED for (int64_t i = 0; i < count; i++) sums[codes[i]] += amount;
    return OK;
}

/* Finds where each row of a tile goes. `next` has each slice's first free place. */
VECTORISED Status stored_place(const uint32_t *slices, const uint32_t *lengths, int64_t labels, int64_t rows,
                               uint32_t *next, uint32_t *places) {
    place_rows(slices, lengths, labels, rows, next, places);
    return OK;
}

/* Mirrored in tiles/tile.py. */
typedef struct {
    const Ranges *ranges;
    const uint8_t *records;
    const uint32_t *places; /* or NULL */
    int64_t rows;
} PlacedTile;

INLINE void place_tile(const PlacedTile *tile, const Packing *to, int value_type, uint64_t *restrict placed, int words) {
    Packing from = packing_for(tile->ranges);
    Repacking plan;
    Words read, written;
    plan_repacking(from.places, to, 1 << VALUE, &plan);
    for (int64_t start = 0; start < tile->rows; start += STRIP) {
        int count = smaller(STRIP, tile->rows - start);
        fetch(tile->records + (start + count) * from.stride, count * from.stride);
        load_words(&from, tile->records + start * from.stride, count, read);
        repack_words(&plan, read, count, written);
        if (to->places[VALUE].mask) {
            uint64_t values[STRIP];
            get_fields(from.places[VALUE], read, count, values);
            widen_values(values, count, tile->ranges->value_type, value_type);
            put_fields(to->places[VALUE], written, count, values);
        }
        for (int64_t i = 0; !tile->places && i < count; i++)
            for (int w = 0; w < words; w++) placed[(start + i) * words + w] = written[w][i];
        for (int i = 0; tile->places && i < count; i++)
            for (int w = 0; w < words; w++) placed[(int64_t)tile->places[start + i] * words + w] = written[w][i];
    }
}

/* Gives the `ranges` that hold all the tiles' rows, and the words of a row that is packed by them. */
Status stored_packing(const PlacedTile *tiles, int64_t count, Ranges *ranges, int64_t *words) {
    for (int64_t at = 0; at < count; at++) include_ranges(ranges, tiles[at].ranges);
    *words = packing_for(ranges).words;
    return OK;
}

/* For each field its word, its shift, its mask and its base. */
Status stored_places(const Ranges *ranges, uint64_t (*places)[4]) {
    Packing packing = packing_for(ranges);
    for (int f = 0; f < packing.fields; f++) {
        Place own = packing.places[f];
        places[f][0] = own.word, places[f][1] = own.shift, places[f][2] = own.mask, places[f][3] = own.base;
    }
    return OK;
}

/* Puts the tiles' rows at their places. A row is moved while it is packed, and so touches one line of the cache, and
 * not one for each column. */
VECTORISED Status stored_words(const PlacedTile *tiles, int64_t count, const Ranges *ranges, uint64_t *placed) {
    Packing to = packing_for(ranges);
    for (const PlacedTile *tile = tiles; tile < tiles + count; tile++) {
        switch (to.words) { /* the usual cases, as constants */
            case 1: place_tile(tile, &to, ranges->value_type, placed, 1); break;
            case 2: place_tile(tile, &to, ranges->value_type, placed, 2); break;
            default: place_tile(tile, &to, ranges->value_type, placed, to.words);
        }
    }
    return OK;
}

/* A strip of placed rows, which are the given ones or else follow each other. */
INLINE void load_placed(const uint64_t *placed, int word_count, uint64_t wanted, const int64_t *rows, int64_t start,
                        int count, Words words) {
    for (int w = 0; w < word_count; w++) {
        if (!(wanted >> w & 1)) continue;
        if (rows)
            UNROLLED for (int i = 0; i < count; i++) words[w][i] = placed[rows[start + i] * word_count + w];
        else
            load_strided((const uint8_t *)(placed + start * word_count + w), 8 * word_count, count, words[w]);
    }
}

/* Fills those of the fields' `columns` that are not NULL. */
VECTORISED Status stored_columns(const Ranges *ranges, const uint64_t *placed, const int64_t *rows, int64_t count,
                                 uint64_t *const *columns) {
    Packing to = packing_for(ranges);
    Words words;
    uint64_t wanted = 0;
    for (int f = 0; f < to.fields; f++) wanted |= (uint64_t)(columns[f] != NULL) << to.places[f].word;
    for (int64_t start = 0; start < count; start += STRIP) {
        int own = smaller(STRIP, count - start);
        load_placed(placed, to.words, wanted, rows, start, own, words);
        for (int f = 0; f < to.fields; f++)
            if (columns[f]) get_fields(to.places[f], words, own, columns[f] + start);
    }
    return OK;
}

/* False also where there is no quick way to tell. */
INLINE bool are_distinct(const uint32_t *numbers, int64_t count) {
    uint32_t sorted[WIDE_SORTED + WIDE_SORT_SPARE], ties = 0;
    if (!vector_bits || count > WIDE_SORTED) return false;
    wide_sort(numbers, count, sorted);
    for (int first = 0; first + 1 < count; first += WIDE_LANES)
        for (int i = first; i < first + WIDE_LANES; i++) ties |= (sorted[i] == sorted[i + 1]) & (i + 1 < count);
    return !ties;
}

/* Marks the placed rows that may equal another of their slice in the `fields`, for which it has a bit each. Only a hash
 * is compared. `hashes` has room for the rows and WIDE_SORT_SPARE more. */
VECTORISED Status stored_mark_equals(const Ranges *ranges, const uint64_t *placed, int64_t rows, const uint32_t *lengths,
                                     int64_t slices, uint64_t fields, uint32_t *restrict hashes, bool *are_marked) {
    Packing to = packing_for(ranges);
    Words words;
    uint64_t masks[MAX_FIELDS] = {0}, wanted = 0;
    for (int f = 0; f < to.fields; f++)
        if (fields >> f & 1 && to.places[f].mask)
            masks[to.places[f].word] |= to.places[f].mask << to.places[f].shift, wanted |= (uint64_t)1 << to.places[f].word;
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        uint32_t *own = memset(hashes + start, 0, count * sizeof *own);
        load_placed(placed, to.words, wanted, NULL, start, count, words);
        for (int w = 0; w < to.words; w++)
            for (int i = 0; masks[w] && i < count; i++) {
                uint32_t low = (own[i] ^ (uint32_t)(words[w][i] & masks[w])) * 0x9e3779b1;
                own[i] = (low ^ low >> 15 ^ (uint32_t)((words[w][i] & masks[w]) >> 32)) * 0x85ebca6b;
            }
    }
    Buffer table = {0};
    for (int64_t slice = 0, start = 0; slice < slices; start += lengths[slice++]) {
        if (are_distinct(hashes + start, lengths[slice])) continue;
        uint64_t mask = ((uint64_t)2 << bits_for(lengths[slice])) - 1;
        uint32_t *firsts; /* from 1 */
        SCRATCH(firsts, &table, mask + 1);
        memset(firsts, 0, (mask + 1) * sizeof *firsts);
        for (int64_t row = start; row < start + lengths[slice]; row++) {
            uint64_t at = fold(hashes[row]) & mask;
            while (firsts[at] && hashes[firsts[at] - 1] != hashes[row]) at = (at + 1) & mask;
            if (firsts[at]) are_marked[row] = are_marked[firsts[at] - 1] = true;
            firsts[at] = row + 1;
        }
    }
    buffer_free(&table);
    return OK;
}

/* Lists each row that equals an earlier one of its slice in all `columns`, with the first such row.
 * `marks` has room for eight times the longest slice, and `hashes` for the rows and WIDE_SORT_SPARE more. */
VECTORISED Status stored_find_equals(const uint32_t *lengths, int64_t slices, int64_t rows, const uint64_t *const *columns,
                                     int64_t width, uint32_t *marks, uint32_t *restrict hashes, int64_t (*pairs)[2],
                                     int64_t *found) {
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        uint32_t *own = memset(hashes + start, 0, count * sizeof *own);
        for (int c = 0; c < width; c++)
            for (int i = 0; i < count; i++) {
                uint64_t number = columns[c][start + i];
                own[i] = (own[i] ^ (uint32_t)(number ^ number >> 29)) * 0x9e3779b1;
            }
    }
    for (int64_t slice = 0, start = 0; slice < slices; start += lengths[slice++]) {
        if (are_distinct(hashes + start, lengths[slice])) continue;
        uint64_t mask = ((uint64_t)4 << bits_for(lengths[slice])) - 1;
        memset(marks, 0, (mask + 1) * sizeof *marks);
        for (int64_t row = start; row < start + lengths[slice]; row++) {
            uint64_t at = 0, differs = 1;
            for (int c = 0; c < width; c++) at = fold(at ^ columns[c][row]);
            for (; marks[at & mask]; at++) {
                differs = 0;
                for (int c = 0; c < width; c++) differs |= columns[c][row] ^ columns[c][start + marks[at & mask] - 1];
                if (!differs) break;
            }
            if (differs) {
                marks[at & mask] = row - start + 1;
                continue;
            }
            pairs[*found][0] = row;
            pairs[(*found)++][1] = start + marks[at & mask] - 1;
        }
    }
    return OK;
}

/* Mirrored in stored/window.py. */
typedef struct {
    Packed column;
    const uint32_t *codes; /* for each number its new one, or LEFT_OUT; or NULL */
    int64_t field;         /* or -1 for a column that only leaves rows out */
    int64_t leaves_out;
} Source;

/* Makes a tile's records of those rows that `is_kept` marks and no source leaves out, and marks only them. */
VECTORISED Status stored_records(const Source *sources, int64_t source_count, int64_t rows, const Ranges *ranges,
                                 uint8_t *restrict is_kept, uint8_t *records, int64_t *kept_rows) {
    Packing packing = packing_for(ranges);
    Words words;
    for (int64_t start = 0; start < rows; start += STRIP, is_kept += STRIP) {
        int count = smaller(STRIP, rows - start), kept = 0;
        clear_words(&packing, count, words);
        for (const Source *source = sources; source < sources + source_count; source++) {
            Packed column = source->column;
            Place place = source->field < 0 ? (Place){0} : packing.places[source->field];
            if (column.bits > NARROW_BITS) {
                for (int i = 0; i < count; i++) put_field(place, words, i, number_at(column, start + i));
                continue;
            }
            if (!(place.mask || source->leaves_out)) continue;
            uint32_t numbers[STRIP], codes[STRIP];
            unpack_strip(column, start, rows, numbers);
            if (!source->codes) {
                for (int i = 0; i < count; i++) put_field(place, words, i, numbers[i] + column.least);
                continue;
            }
            look_up(source->codes + column.least, numbers, count, codes);
            for (int i = 0; i < count; i++) put_field(place, words, i, codes[i]);
            if (source->leaves_out)
                for (int i = 0; i < count; i++) is_kept[i] &= codes[i] != LEFT_OUT;
        }
        for (int i = 0; i < count; i++) kept += is_kept[i];
        for (int w = 0; kept < count && w < packing.words; w++)
            for (int i = 0, at = 0; i < count; at += is_kept[i++]) words[w][at] = words[w][i];
        store_words(&packing, words, kept, records + *kept_rows * packing.stride);
        *kept_rows += kept;
    }
    return OK;
}
