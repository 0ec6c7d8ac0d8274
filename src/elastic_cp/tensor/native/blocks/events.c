/* Opens a bucket of stored events: rows that each count 1. A row is then only its cell, which usually fits a key of
 * 32 bits. So keys are made straight from the packed columns, and sorted with nothing to carry along.
 *
 * The bucket is taken in parts, which are equal ranges of its hashes. A part's keys are made a tile at a time, so that
 * one week's tables are in the cache. The labels that have kept any are merged. Then each slice's runs are copied
 * together, sorted and written, in batches that stay in the first-level cache. */
#include "heads.h"
#include "merge.h"
#include "open.h"
#include "packed.h"

enum { PART_ROWS = 1 << 16, BATCH_KEYS = 4 * STRIP, COPIED_KEYS = 32 /* of a run, whatever its length */ };
enum { MOST_OTHERS = 4, SPARE_KEYS = WIDE_SORT_SPARE /* that vectors may read or write beyond a list */ };
enum { KEYS, RUNS, SLICES, BATCH, LABELS, MERGING, MARKS };

/* These three are mirrored in stored/window_opener.py. */
typedef struct {
    Packed column;
    const uint32_t *parts; /* for each number its bits of the key, or LEFT_OUT */
    int64_t count;         /* of those */
} KeyColumn;

/* Rows of one tile. */
typedef struct {
    const KeyColumn *columns;
    int64_t column_count, sifting /* Only the first so many leave rows out. */, dated /* or -1 */;
    int64_t is_summed /* The sums have these rows already. */, rows, first_hash;
    const uint8_t *is_kept; /* or NULL */
    const uint32_t *stamps; /* by the dated column's numbers, as in sums.h */
    const uint8_t *heads;   /* Unless NULL, the next two are unpacked from it while they are needed. */
    Labels labels;
    const uint32_t *lengths;
} Events;

/* Each has room for all the labels of the events. */
typedef struct {
    Merged *labels;
    int64_t *ends; /* of their entries */
    double *margins;
} Slices;

/* What a part has of some events. */
typedef struct {
    int64_t label, row, labels, rows;
    void *unpacked;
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
    uint32_t left_out[STRIP];
    SumsStrip strip __attribute__((aligned(64)));
    int64_t made = 0;
    memset(left_out, 0xff, sizeof left_out), memset(strip.stamps, 0, sizeof strip.stamps);
    for (int64_t start = 0; start < share->rows; start += STRIP) {
        int64_t row = share->row + start;
        int rows = smaller(STRIP, share->rows - start), count = rows, at = 0;
        uint32_t *keys = all_keys + made;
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
        made += count;
    }
    return made;
}

INLINE void spread_keys(const KeyLayout *layout, const uint32_t *keys, int count, int others, uint16_t *restrict indices) {
    uint16_t rows[MOST_OTHERS][STRIP];
    int first = vector_bits && others == 3 ? wide_spread_three(keys, layout->shifts, layout->masks, count, indices) : 0;
    for (int other = 0; other < others; other++)
        for (int i = first; i < count; i++) rows[other][i] = keys[i] >> layout->shifts[other] & layout->masks[other];
    for (int64_t i = first; i < count; i++)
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

/* Writes so many slices, which have these `lengths` and `count` keys in all, and gives their `slice_ends`. */
INLINE Status write_batch(Opening *opening, const KeyLayout *layout, int64_t *slice_ends, int64_t slices, const uint32_t *lengths,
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
        last += lengths[slice], ends.words[last / 64] |= (uint64_t)1 << last % 64;
    count_marks(ends, count);
    for (int64_t slice = 0, at = 0; slice < slices; slice++)
        slice_ends[slice] = opening->count + marks_before(ends, at += lengths[slice]);
    uint32_t *lasts = gathered + WIDE_LANES;
    int64_t cells = wide_chosen(NULL, (uint8_t *)ends.words, count, lasts);
    wide_chosen(sorted, (uint8_t *)ends.words, count, sorted);
    lasts[-1] = -1;
    for (int64_t cell = 0; cell < cells; cell += STRIP)
        write_entries(opening, layout, sorted + cell, lasts + cell, smaller(STRIP, cells - cell));
    opening->repeats += count - cells;
    return OK;
}

static Status unpack_heads(Events *events, Share *share, bool is_text) {
    HeadsStart start;
    memcpy(&start, events->heads, sizeof start);
    int64_t count = events->labels.count, *values = share->unpacked = malloc(start.plain_bytes);
    if (!values) return NO_MEMORY;
    events->lengths = (uint32_t *)(values + count + is_text);
    events->labels = (Labels){count, values, is_text ? (uint8_t *)(events->lengths + count) : NULL};
    return heads_unpack(events->heads, count, is_text, values);
}

/* Moves a share on to the labels whose hashes begin with less than `high`. */
INLINE Status move_on(Events *events, Share *share, uint64_t high, bool is_text) {
    *share = (Share){share->label + share->labels, share->row + share->rows, .unpacked = share->unpacked};
    if (share->label == events->labels.count) free(share->unpacked), share->unpacked = NULL;
    if (share->label == events->labels.count || (uint64_t)events->first_hash >= high) return OK;
    if (events->heads && !share->unpacked) TRY(unpack_heads(events, share, is_text));
    for (int64_t left = events->labels.count - share->label; left;) {
        bool is_below = hashed_at(&events->labels, share->label + share->labels + left / 2).hash >> 32 < high;
        share->labels += is_below * (left / 2 + 1), left = is_below ? left - left / 2 - 1 : left / 2;
    }
    int64_t rows = 0;
    for (int64_t i = share->label; i < share->label + share->labels; i++) rows += events->lengths[i];
    share->rows = rows;
    return OK;
}

/* Makes the keys of the shares, and lists each label that has kept any, with its run. Returns how many those are. */
INLINE int64_t list_runs(Opening *opening, const KeyLayout *layout, const Events *events, const Share *shares, int64_t count,
                         Marks kept, Hashed *restrict heads, KeyRun *restrict runs) {
    uint32_t *keys = opening->buffers[KEYS].data, made = 0;
    int64_t listed = 0;
    for (const Share *share = shares; share < shares + count; share++, events++) {
        if (!share->labels) continue;
        int64_t its_keys = make_keys(opening, layout, events, share, kept, keys + made), first = listed;
        if (its_keys < share->rows) count_marks(kept, share->rows);
        for (uint32_t i = share->label, row = 0, start = 0, end; i < share->label + share->labels; i++, start = end) {
            row += events->lengths[i], end = its_keys < share->rows ? marks_before(kept, row) : row;
            runs[listed] = (KeyRun){made + start, end - start}, heads[listed].hash = i, listed += start < end;
        }
        for (Labels labels = events->labels; first < listed; first++) heads[first] = hashed_at(&labels, heads[first].hash);
        made += its_keys;
    }
    return listed;
}

/* Opens the labels that have yet to be opened, as far as their hashes begin with less than `high`. */
INLINE Status open_part(Opening *opening, const KeyLayout *layout, Events *events, Share *shares, int64_t count,
                        uint64_t high, Slices *opened) {
    Buffer *buffers = opening->buffers;
    int64_t rows = 0, labels = 0, first = opened->labels->count;
    for (int64_t at = 0; at < count; rows += shares[at].rows, labels += shares[at++].labels)
        TRY(move_on(events + at, shares + at, high, opened->labels->text));
    if (rows >= INT32_MAX) return TOO_MANY_ROWS;
    uint32_t *slice_of_run;
    KeyRun *listed;
    Hashed *heads;
    TRY(buffer_reserve(&buffers[KEYS], (rows + SPARE_KEYS) * sizeof(uint32_t), 0));
    TRY(buffer_reserve(&buffers[MARKS], mark_bytes(rows), 0));
    SCRATCH(heads, &buffers[LABELS], 1 + labels);
    SCRATCH(listed, &buffers[RUNS], 2 * labels);
    SCRATCH(slice_of_run, &buffers[SLICES], 3 * labels);
    labels = list_runs(opening, layout, events, shares, count, marks_in(buffers[MARKS].data, rows), heads + 1, listed);
    TRY(merge_hashed(heads, labels, &buffers[MERGING], slice_of_run, opened->labels));

    int64_t slices = opened->labels->count - first;
    uint32_t *next = memset(slice_of_run + labels, 0, 2 * slices * sizeof *next), *lengths = next + slices;
    KeyRun *runs = listed + labels;
    for (int64_t i = 0; i < labels; i++) next[slice_of_run[i]]++, lengths[slice_of_run[i]] += listed[i].length;
    to_starts(next, slices);
    for (int64_t i = 0; i < labels; i++) runs[next[slice_of_run[i]]++] = listed[i];
    for (int64_t slice = 0, begun = 0, waiting = 0; slice < slices; slice++) {
        opened->margins[first + slice] = lengths[slice];
        if ((waiting += lengths[slice]) < BATCH_KEYS && slice + 1 < slices) continue;
        const KeyRun *from = runs + (begun ? next[begun - 1] : 0), *end = runs + next[slice];
        TRY(write_batch(opening, layout, opened->ends + first + begun, slice + 1 - begun, lengths + begun, from, end, waiting));
        begun = slice + 1, waiting = 0;
    }
    return OK;
}

/* Without a sorting network, the general way is quicker. */
Status events_can_open(bool *can) {
    *can = vector_bits;
    return OK;
}

/* The hashes of the events' labels rise within each, and begin with a number from `low` to below `high`. */
VECTORISED Status events_open(Opening *opening, Events *events, int64_t count, int64_t low, int64_t high, Slices *opened) {
    KeyLayout layout = key_layout(opening);
    Share *shares = calloc(count, sizeof *shares);
    if (!shares) return NO_MEMORY;
    int64_t rows = 0;
    for (int64_t at = 0; at < count; at++) rows += events[at].rows;
    Status status = OK;
    for (int64_t part = 1, parts = 1 + rows / PART_ROWS; part <= parts && !status; part++)
        status = open_part(opening, &layout, events, shares, count, low + (high - low) * part / parts, opened);
    for (int64_t at = 0; at < count; free(shares[at++].unpacked))
        if (!status && shares[at].row + shares[at].rows != events[at].rows) status = MALFORMED;
    free(shares);
    return status;
}
