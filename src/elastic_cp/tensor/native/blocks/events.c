/* Opens a bucket of stored events: rows that each count 1. A row is then only its cell, which usually fits a key of
 * 32 bits. So keys are made straight from the packed columns, and sorted with nothing to carry along.
 *
 * The bucket is taken in parts. A part's keys are made a tile at a time, so that one week's tables are in the cache.
 * Then each slice's runs are copied together, sorted and written, in batches that stay in the first-level cache. */
#include "open.h"
#include "packed.h"

enum { PART_ROWS = 1 << 17, BATCH_KEYS = 4 * STRIP, COPIED_KEYS = 32 /* of a run, whatever its length */ };
enum { MOST_OTHERS = 4, SPARE_KEYS = 64 /* that vectors may read or write beyond a list */ };
enum { KEYS, RUNS, SLICES, BATCH, CURSORS };

/* These two are mirrored in stored/window_opener.py. */
typedef struct {
    Packed column;
    const uint32_t *parts; /* for each number its bits of the key, or LEFT_OUT */
    int64_t count;         /* of those */
} KeyColumn;

typedef struct {
    const KeyColumn *columns;
    int64_t column_count, sifting /* Only the first so many leave rows out. */, dated /* or -1 */;
    int64_t is_summed /* The sums have these rows already. */, labels, rows;
    const uint32_t *lengths;
    const uint8_t *is_kept; /* or NULL */
    const uint32_t *stamps; /* by the dated column's numbers, as in sums.h */
} Events;

/* What a part has of some events. */
typedef struct {
    int64_t label, row, labels, rows;
} Share;

/* Some of a slice's keys. */
typedef struct {
    uint32_t start, length;
} KeyRun;

/* A bit for each of some places, and how many are set before each word. */
typedef struct {
    uint64_t *words;
    uint32_t *before;
} Marks;

typedef struct {
    int others;
    uint32_t shifts[MOST_OTHERS], masks[MOST_OTHERS];
    double *margins[MOST_OTHERS]; /* NULL for those that follow from the sums */
} KeyLayout;

/* The first mode has the highest bits. */
static KeyLayout key_layout(const Opening *opening) {
    KeyLayout layout = {.others = opening->modes - 1};
    for (int other = layout.others - 1, shift = 0; other >= 0; other--) {
        int mode = other + (other >= opening->slice_mode), bits = bits_for(opening->sizes[mode] - 1);
        layout.shifts[other] = shift % 32, layout.masks[other] = low_bits(bits), shift += bits;
        layout.margins[other] = opening->summed_modes >> mode & 1 ? NULL : opening->margins[mode];
    }
    return layout;
}

INLINE int64_t mark_bytes(int64_t places) { return (places / 64 + 1 + STRIP / 64) * 12; }

INLINE Marks marks_in(void *memory, int64_t places) {
    return (Marks){memory, (uint32_t *)((uint64_t *)memory + mark_bytes(places) / 12)};
}

INLINE void count_marks(Marks marks, int64_t places) {
    for (int64_t word = 0, sum = 0; word <= places / 64; sum += __builtin_popcountll(marks.words[word++]))
        marks.before[word] = sum;
}

INLINE uint32_t marks_before(Marks marks, uint64_t place) {
    return marks.before[place / 64] + __builtin_popcountll(marks.words[place / 64] & (((uint64_t)1 << place % 64) - 1));
}

/* The stamps are in the strip already. */
INLINE void tally_keys(const Opening *opening, const KeyLayout *layout, const uint32_t *keys, int count, bool is_summed,
                       SumsStrip *strip) {
    for (int other = 0; other < layout->others; other++) {
        if (is_summed && !layout->margins[other]) continue;
        uint32_t *rows = strip->rows[other + (other >= opening->slice_mode)];
        for (int i = 0; i < count; i++) rows[i] = keys[i] >> layout->shifts[other] & layout->masks[other];
        if (layout->margins[other])
            UNROLLED for (int i = 0; i < count; i++) layout->margins[other][rows[i]]++;
    }
    if (is_summed) return;
    for (int i = 0; opening->sums.has_floats && i < count; i++) strip->values[i] = 1;
    add_to_sums(&opening->sums, strip, opening->modes, count);
}

/* Adds a column's bits to a strip of keys, which are those of the `kept` rows, or of all. */
INLINE void add_column(const Events *events, int at, int64_t row, int rows, const uint8_t *kept, uint32_t *restrict keys,
                       uint32_t *stamps) {
    KeyColumn own = events->columns[at];
    uint32_t numbers[STRIP + WIDE_LANES] __attribute__((aligned(64))), parts[STRIP] __attribute__((aligned(64)));
    fetch(own.column.data + (own.column.first + row + 4 * STRIP) * own.column.bits / 8, STRIP * own.column.bits / 8);
    unpack_strip(own.column, row, events->rows, numbers);
    int count = vector_bits && kept ? wide_chosen(numbers, kept, rows, numbers) : rows;
    look_up_below(own.parts + own.column.least, own.count - own.column.least, numbers, count, at ? parts : keys);
    if (at)
        for (int i = 0; i < count; i++) keys[i] |= parts[i];
    if (at == events->dated) look_up(events->stamps + own.column.least, numbers, count, stamps);
}

/* Makes and tallies the keys of the rows that are kept, and returns their number. It marks those rows if some may be
 * left out. */
INLINE int64_t make_keys(const Opening *opening, const KeyLayout *layout, const Events *events, const Share *share,
                         Marks marks, uint32_t *all_keys) {
    uint32_t left_out[STRIP], keys[STRIP + WIDE_LANES] __attribute__((aligned(64)));
    SumsStrip strip __attribute__((aligned(64)));
    int64_t made = 0;
    memset(left_out, 0xff, sizeof left_out), memset(strip.stamps, 0, sizeof strip.stamps);
    for (int64_t start = 0; start < share->rows; start += STRIP) {
        int64_t row = share->row + start;
        int rows = smaller(STRIP, share->rows - start), count = rows, at = 0;
        uint8_t *kept = (uint8_t *)marks.words + start / 8;
        for (; at < larger(events->sifting, 1); at++) add_column(events, at, row, rows, NULL, keys, strip.stamps);
        if (events->is_kept)
            for (int i = 0; i < rows; i++) keys[i] |= events->is_kept[row + i] ? 0 : LEFT_OUT;
        if (vector_bits && (events->sifting || events->is_kept)) {
            wide_differing(keys, left_out, rows, kept);
            count = wide_chosen(keys, kept, rows, keys);
            if (count < rows && 0 <= events->dated && events->dated < at) wide_chosen(strip.stamps, kept, rows, strip.stamps);
        }
        for (; count && at < events->column_count; at++)
            add_column(events, at, row, rows, count < rows ? kept : NULL, keys, strip.stamps);
        tally_keys(opening, layout, keys, count, events->is_summed, &strip);
        memcpy(all_keys + made, keys, count * sizeof *keys);
        made += count;
    }
    return made;
}

INLINE void spread_keys(const KeyLayout *layout, const uint32_t *keys, int count, int others, uint16_t *restrict indices) {
    uint16_t rows[MOST_OTHERS][STRIP];
    for (int other = 0; other < others; other++)
        for (int i = 0; i < count; i++) rows[other][i] = keys[i] >> layout->shifts[other] & layout->masks[other];
    for (int64_t i = 0; i < count; i++)
        for (int other = 0; other < others; other++) indices[i * others + other] = rows[other][i];
}

/* Up to a STRIP of cells. `lasts` has the place of each one's last key, and before them that of the cell before. */
INLINE void write_entries(Opening *opening, const KeyLayout *layout, const uint32_t *keys, const uint32_t *lasts,
                          int count) {
    uint32_t counts[STRIP];
    for (int i = 0; i < count; i++) counts[i] = lasts[i] - lasts[i - 1];
    for (int i = count; i < STRIP; i++) counts[i] = 0;
    uint16_t *indices = (uint16_t *)opening->indices + opening->count * layout->others;
    switch (layout->others) { /* constants let the compiler vectorise */
        case 1: spread_keys(layout, keys, count, 1, indices); break;
        case 2: spread_keys(layout, keys, count, 2, indices); break;
        case 3: spread_keys(layout, keys, count, 3, indices); break;
        default: spread_keys(layout, keys, count, MOST_OTHERS, indices);
    }
    write_count_values(opening, counts, count);
    opening->count += count;
}

static Status sort_many(const uint32_t *keys, int64_t count, uint32_t *sorted) {
    uint64_t *words = malloc(2 * count * sizeof *words);
    if (!words) return NO_MEMORY;
    for (int64_t i = 0; i < count; i++) words[i] = (uint64_t)keys[i] << 32;
    sort_keys(&(KeyShape){1, {32}}, 0, words, words + count, count);
    for (int64_t i = 0; i < count; i++) sorted[i] = words[count + i] >> 32;
    free(words);
    return OK;
}

/* Writes so many slices from `first` on, which have these `lengths` and `count` keys in all. */
INLINE Status write_batch(Opening *opening, const KeyLayout *layout, int64_t first, int64_t slices, const uint32_t *lengths,
                          const KeyRun *runs, const KeyRun *end, int64_t count) {
    int64_t room = (count + SPARE_KEYS + WIDE_LANES) & -WIDE_LANES;
    TRY(buffer_reserve(&opening->buffers[BATCH], 2 * room * sizeof(uint32_t) + mark_bytes(count), 0));
    uint32_t *gathered = opening->buffers[BATCH].data, *sorted = gathered + room, *to = gathered;
    const uint32_t *keys = opening->buffers[KEYS].data;
    for (; runs < end; to += runs++->length) {
        const uint32_t *from = keys + runs->start;
        memcpy(to, from, COPIED_KEYS * sizeof *to);
        for (uint32_t at = COPIED_KEYS; at < runs->length; at += COPIED_KEYS)
            memcpy(to + at, from + at, COPIED_KEYS * sizeof *to);
    }
    if (!vector_bits) return OK;
    for (int64_t slice = 0, at = 0; slice < slices; at += lengths[slice++]) {
        if (lengths[slice] > WIDE_SORTED)
            TRY(sort_many(gathered + at, lengths[slice], sorted + at));
        else
            wide_sort(gathered + at, lengths[slice], sorted + at);
    }
    Marks ends = marks_in(sorted + room, count); /* of the cells */
    wide_differing(sorted, sorted + 1, count, (uint8_t *)ends.words);
    for (int64_t slice = 0, last = -1; slice < slices; slice++)
        if ((last += lengths[slice]) >= 0) ends.words[last / 64] |= (uint64_t)1 << last % 64;
    count_marks(ends, count);
    for (int64_t slice = 0, at = 0; slice < slices; slice++) {
        opening->slice_ends[first + slice] = opening->count + marks_before(ends, at += lengths[slice]);
        opening->margins[opening->slice_mode][first + slice] = lengths[slice];
    }
    uint32_t *lasts = gathered + WIDE_LANES;
    int64_t cells = wide_chosen(NULL, (uint8_t *)ends.words, count, lasts);
    wide_chosen(sorted, (uint8_t *)ends.words, count, sorted);
    lasts[-1] = -1;
    for (int64_t cell = 0; cell < cells; cell += STRIP)
        write_entries(opening, layout, sorted + cell, lasts + cell, smaller(STRIP, cells - cell));
    opening->repeats += count - cells;
    return OK;
}

/* Opens so many slices from `first` on, and moves each of the `shares` on to them. */
INLINE Status open_part(Opening *opening, const KeyLayout *layout, const Events *events, Share *shares, int64_t count,
                        const uint32_t *all_slices, uint32_t first, uint32_t slices) {
    Buffer *buffers = opening->buffers;
    uint32_t *next, *keys;
    KeyRun *runs;
    SCRATCH(next, &buffers[SLICES], 2 * (int64_t)slices);
    uint32_t *lengths = (uint32_t *)memset(next, 0, 2 * (int64_t)slices * sizeof *next) + slices;
    int64_t rows = 0, labels = 0;
    for (int64_t at = 0, before = 0; at < count; before += events[at++].labels) {
        Share share = {shares[at].label + shares[at].labels, shares[at].row + shares[at].rows};
        for (int64_t i = share.label; i < events[at].labels && all_slices[before + i] - first < slices; i++)
            next[all_slices[before + i] - first]++, share.labels++, share.rows += events[at].lengths[i];
        shares[at] = share, rows += share.rows, labels += share.labels;
    }
    if (rows >= INT32_MAX) return TOO_MANY_ROWS;
    to_starts(next, slices);
    SCRATCH(runs, &buffers[RUNS], labels + mark_bytes(rows) / sizeof *runs + 1);
    SCRATCH(keys, &buffers[KEYS], rows + SPARE_KEYS);
    for (int64_t at = 0, made = 0; at < count; all_slices += events[at++].labels) {
        Share share = shares[at];
        if (!share.labels) continue;
        Marks kept = marks_in(runs + labels, rows);
        int64_t its_keys = make_keys(opening, layout, events + at, &share, kept, keys + made);
        if (its_keys < share.rows) count_marks(kept, share.rows);
        for (int64_t i = share.label, row = 0, start = 0, end; i < share.label + share.labels; i++, start = end) {
            uint32_t slice = all_slices[i] - first;
            row += events[at].lengths[i], end = its_keys < share.rows ? marks_before(kept, row) : row;
            runs[next[slice]++] = (KeyRun){made + start, end - start}, lengths[slice] += end - start;
        }
        made += its_keys;
    }
    for (int64_t slice = 0, begun = 0, waiting = 0; slice < slices; slice++) {
        if ((waiting += lengths[slice]) < BATCH_KEYS && slice + 1 < slices) continue;
        const KeyRun *from = runs + (begun ? next[begun - 1] : 0), *end = runs + next[slice];
        TRY(write_batch(opening, layout, first + begun, slice + 1 - begun, lengths + begun, from, end, waiting));
        begun = slice + 1, waiting = 0;
    }
    return OK;
}

/* Without a sorting network, the general way is quicker. */
Status events_can_open(bool *can) {
    *can = vector_bits;
    return OK;
}

/* `slices` has one for each label of all `events`, and they rise within each. */
VECTORISED Status events_open(Opening *opening, const Events *events, int64_t count, const uint32_t *slices) {
    KeyLayout layout = key_layout(opening);
    int64_t slice_count = opening->sizes[opening->slice_mode], rows = 1;
    Share *shares;
    SCRATCH(shares, &opening->buffers[CURSORS], count);
    memset(shares, 0, count * sizeof *shares);
    for (int64_t at = 0; at < count; at++) rows += events[at].rows;
    int64_t at_once = larger(1, slice_count * PART_ROWS / rows);
    for (int64_t first = 0; first < slice_count; first += at_once)
        TRY(open_part(opening, &layout, events, shares, count, slices, first, smaller(at_once, slice_count - first)));
    for (int64_t at = 0; at < count; at++)
        if (shares[at].label + shares[at].labels < events[at].labels) return MALFORMED;
    return OK;
}
