/* Opens a bucket of stored events: rows that each count 1. A row is then only its cell, which usually fits a key of
 * 32 bits. So keys are made straight from the packed columns, and sorted with nothing to carry along. */
#include "open.h"
#include "packed.h"

enum { COPIED_KEYS = 32 /* at once, so each slice is followed by room for as many */, BATCH_KEYS = 4 * STRIP };
enum { MOST_OTHERS = 4, JOINT_BITS = 12 /* Short modes are tallied together, in the first-level cache. */ };
enum { LABELS_AHEAD = 12 };
enum { GATHERED, SORTED, BOUNDS, KEYS, TALLIES };

/* These two are mirrored in stored/window_opener.py. */
typedef struct {
    Packed column;
    const uint32_t *parts; /* for each number its bits of the key, or LEFT_OUT */
} KeyColumn;

typedef struct {
    const KeyColumn *columns;
    int64_t column_count, labels, rows;
    const uint32_t *lengths;
    const uint8_t *is_kept; /* or NULL */
    int64_t *dated_rows;    /* by the last column's numbers, or NULL */
    const uint32_t *stamps; /* likewise, as in sums.h */
} Events;

typedef struct {
    uint32_t shift, mask;
} KeyField;

typedef struct {
    int others, groups;
    KeyField modes[MOST_OTHERS], joint[MOST_OTHERS];
    double *margins[MOST_OTHERS];
    uint32_t *tallies[MOST_OTHERS];
} KeyLayout;

/* The first mode has the highest bits. */
static Status lay_out_keys(Opening *opening, KeyLayout *layout) {
    *layout = (KeyLayout){.others = opening->modes - 1};
    for (int other = layout->others - 1, shift = 0; other >= 0; other--) {
        int mode = other + (other >= opening->slice_mode), bits = bits_for(opening->sizes[mode] - 1);
        layout->modes[other] = (KeyField){shift % 32, low_bits(bits)};
        layout->margins[other] = opening->margins[mode];
        if (!layout->groups || (bits && shift + bits - layout->joint[layout->groups - 1].shift > JOINT_BITS))
            layout->joint[layout->groups++].shift = shift;
        KeyField *joint = &layout->joint[layout->groups - 1];
        joint->mask = low_bits((shift += bits) - joint->shift);
    }
    uint32_t *room, size = 0;
    for (int group = 0; group < layout->groups; group++) size += layout->joint[group].mask + 1;
    SCRATCH(room, &opening->buffers[TALLIES], size);
    memset(room, 0, size * sizeof *room);
    for (int group = 0; group < layout->groups; room += layout->joint[group++].mask + 1) layout->tallies[group] = room;
    return OK;
}

static void add_margins(const KeyLayout *layout) {
    for (int other = 0; other < layout->others; other++) {
        KeyField mode = layout->modes[other];
        int group = layout->groups - 1;
        while (layout->joint[group].shift > mode.shift) group--;
        const uint32_t *tally = layout->tallies[group], shift = mode.shift - layout->joint[group].shift;
        for (uint32_t cell = 0; cell <= layout->joint[group].mask; cell++)
            if (tally[cell]) layout->margins[other][cell >> shift & mode.mask] += tally[cell];
    }
}

/* A strip of keys, with their numbers in the last column. */
INLINE void tally_sums(const Opening *opening, const KeyLayout *layout, const Events *events, const uint32_t *keys,
                       const uint32_t *numbers, int count, int lacking) {
    SumsStrip strip;
    uint32_t kept[STRIP];
    if (events->stamps)
        look_up(events->stamps + events->columns[events->column_count - 1].column.least, numbers, count, strip.stamps);
    else
        memset(strip.stamps, 0, sizeof strip.stamps);
    if (lacking) {
        for (int i = 0, at = 0; i < count; at += keys[i++] != LEFT_OUT)
            kept[at] = keys[i], strip.stamps[at] = strip.stamps[i];
        keys = kept, count -= lacking;
    }
    for (int other = 0; other < layout->others; other++) {
        uint32_t *rows = strip.rows[other + (other >= opening->slice_mode)];
        for (int i = 0; i < count; i++) rows[i] = keys[i] >> layout->modes[other].shift & layout->modes[other].mask;
    }
    for (int i = 0; opening->sums.has_floats && i < count; i++) strip.values[i] = 1;
    add_to_sums(&opening->sums, &strip, opening->modes, count);
}

/* Returns how many are LEFT_OUT. */
INLINE int64_t make_keys(const Opening *opening, const KeyLayout *layout, const Events *events, uint32_t *restrict keys) {
    int64_t left_out = 0;
    for (int64_t start = 0; start < events->rows; start += STRIP, keys += STRIP) {
        int count = smaller(STRIP, events->rows - start), lacking = 0;
        uint32_t numbers[STRIP], parts[STRIP];
        for (int at = 0; at < events->column_count; at++) {
            KeyColumn own = events->columns[at];
            unpack_strip(own.column, start, events->rows, numbers);
            look_up(own.parts + own.column.least, numbers, count, at ? parts : keys);
            if (at)
                for (int i = 0; i < count; i++) keys[i] |= parts[i];
        }
        if (events->is_kept)
            for (int i = 0; i < count; i++) keys[i] |= events->is_kept[start + i] ? 0 : LEFT_OUT;
        for (int i = 0; i < count; i++) lacking += keys[i] == LEFT_OUT;
        left_out += lacking;
        if (opening->sums.count) tally_sums(opening, layout, events, keys, numbers, count, lacking);
        if (!events->dated_rows) continue;
        int64_t *dated = events->dated_rows + events->columns[events->column_count - 1].column.least;
        if (lacking)
            for (int i = 0; i < count; i++) dated[numbers[i]] += keys[i] != LEFT_OUT;
        else
            UNROLLED for (int i = 0; i < count; i++) dated[numbers[i]]++;
    }
    return left_out;
}

INLINE void gather_keys(const Events *events, const uint32_t *slices, const uint32_t *keys, bool are_all_kept,
                        uint32_t *restrict ends, uint32_t *restrict gathered) {
    for (int64_t label = 0; label < events->labels; keys += events->lengths[label++]) {
        uint32_t *to = gathered + ends[slices[label]], length = events->lengths[label], kept = 0;
        if (label + LABELS_AHEAD < events->labels)
            fetch(gathered + ends[slices[label + LABELS_AHEAD]], (COPIED_KEYS + 1) * sizeof *keys);
        if (are_all_kept)
            for (uint32_t at = 0; at < (kept = length); at += COPIED_KEYS)
                memcpy(to + at, keys + at, COPIED_KEYS * sizeof *keys);
        else
            for (uint32_t at = 0; at < length; kept += keys[at++] != LEFT_OUT) to[kept] = keys[at];
        ends[slices[label]] += kept;
    }
}

INLINE void spread_keys(const KeyLayout *layout, const uint32_t *keys, int count, int others, uint16_t *restrict indices) {
    uint16_t rows[MOST_OTHERS][STRIP];
    for (int other = 0; other < others; other++)
        for (int i = 0; i < count; i++) rows[other][i] = keys[i] >> layout->modes[other].shift & layout->modes[other].mask;
    for (int64_t i = 0; i < count; i++)
        for (int other = 0; other < others; other++) indices[i * others + other] = rows[other][i];
}

/* Up to a STRIP of cells. `lasts` has each one's last key, and before them that of the cell before. */
INLINE void write_entries(Opening *opening, const KeyLayout *layout, const uint32_t *sorted, const uint32_t *lasts,
                          int count) {
    uint32_t keys[STRIP], counts[STRIP];
    look_up(sorted, lasts, count, keys);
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

/* Unsorted keys, since neighbours that share a tally would wait for each other. */
INLINE void tally_keys(const KeyLayout *layout, const uint32_t *keys, int64_t count) {
    for (int group = 0; group < layout->groups; group += 2) {
        KeyField one = layout->joint[group], other = layout->joint[group + 1];
        uint32_t *ones = layout->tallies[group], *others = layout->tallies[group + 1];
        if (layout->groups == 2)
            UNROLLED for (int64_t i = 0; i < count; i++) {
                uint32_t key = keys[i];
                ones[key & one.mask]++, others[key >> other.shift]++;
            }
        else
            for (int64_t i = 0; i < count; i++) {
                ones[keys[i] >> one.shift & one.mask]++;
                if (others) others[keys[i] >> other.shift & other.mask]++;
            }
    }
}

/* The slices from `first` to `end`, whose keys are `sorted`. `spare` has room for twice as many, and some more. */
INLINE void write_batch(Opening *opening, const KeyLayout *layout, int64_t first, int64_t end, const uint32_t *sorted,
                        int count, uint32_t *restrict spare) {
    const double *lengths = opening->margins[opening->slice_mode];
    uint32_t *is_last = spare + 1, *lasts = is_last + count + 1;
    for (int i = 0; i < count - 1; i++) is_last[i] = sorted[i] ^ sorted[i + 1];
    for (int64_t slice = first, last = -1; slice < end; slice++) is_last[last += (int64_t)lengths[slice]] = true;
    int cells = positions_of(is_last, count, lasts);
    lasts[-1] = -1;
    for (int64_t slice = first, last = -1, cell = 0; slice < end; slice++) {
        int64_t length = lengths[slice];
        for (last += length, cell = smaller(cell + length, cells); (int32_t)lasts[cell - 1] > last;) cell--;
        opening->slice_ends[slice] = opening->count + cell;
    }
    for (int cell = 0; cell < cells; cell += STRIP)
        write_entries(opening, layout, sorted, lasts + cell, smaller(STRIP, cells - cell));
    opening->repeats += count - cells;
}

INLINE void write_slices(Opening *opening, const KeyLayout *layout, const uint32_t *starts, const uint32_t *ends,
                         uint32_t *sorted) {
    const uint32_t *gathered = opening->buffers[GATHERED].data;
    int64_t slices = opening->sizes[opening->slice_mode];
    for (int64_t slice = 0, first = 0, waiting = 0; slice < slices; slice++) {
        int count = ends[slice] - starts[slice];
        memcpy(sorted + waiting, gathered + starts[slice], count * sizeof *sorted);
        tally_keys(layout, gathered + starts[slice], count);
        if (vector_bits) wide_sort(sorted + waiting, count);
        opening->margins[opening->slice_mode][slice] = count;
        if ((waiting += count) < BATCH_KEYS && slice + 1 < slices) continue;
        write_batch(opening, layout, first, slice + 1, sorted, waiting, sorted + waiting);
        first = slice + 1, waiting = 0;
    }
}

/* Without a sorting network, the general way is quicker. */
Status events_can_open(bool *can) {
    *can = vector_bits;
    return OK;
}

/* `slices` has one for each label of all `events`, and `lengths` each slice's rows. */
VECTORISED Status events_open(Opening *opening, const Events *events, int64_t count, const uint32_t *slices,
                              const uint32_t *lengths) {
    int64_t slice_count = opening->sizes[opening->slice_mode], room = 0, longest = 0;
    Buffer *buffers = opening->buffers;
    uint32_t *starts, *gathered, *keys, *sorted;
    KeyLayout layout;
    TRY(lay_out_keys(opening, &layout));
    SCRATCH(starts, &buffers[BOUNDS], 2 * slice_count);
    uint32_t *ends = starts + slice_count;
    for (int64_t slice = 0; slice < slice_count; room += lengths[slice++] + COPIED_KEYS)
        starts[slice] = ends[slice] = room, longest = larger(longest, lengths[slice]);
    SCRATCH(gathered, &buffers[GATHERED], room);
    for (const Events *own = events; own < events + count; slices += own++->labels) {
        SCRATCH(keys, &buffers[KEYS], own->rows + COPIED_KEYS);
        gather_keys(own, slices, keys, !make_keys(opening, &layout, own, keys), ends, gathered);
    }
    int64_t most_keys = BATCH_KEYS + longest + 3 * WIDE_LANES;
    SCRATCH(sorted, &buffers[SORTED], 3 * most_keys);
    write_slices(opening, &layout, starts, ends, sorted);
    add_margins(&layout);
    return OK;
}
