/* The loops behind buckets.py. `verify` checks the fit's blocks, so this shares no code with them. */
#include <stdint.h>
#include <string.h>

/* Where a mode's index lies in a key. */
typedef struct {
    int64_t word, shift, bits;
} Place;

/* One batch's keys and values, by bucket. */
typedef struct {
    const int64_t *starts;
    const uint64_t *keys;
    const void *values;
    int64_t value_bytes; /* 4 for float32, 8 for float64, or 0 if the keys hold the values */
} Packed;

/* Cuts the long mode into `ranges`, and spreads each over `spread` buckets, a power of two. */
void choose_buckets(const int64_t *long_indices, int64_t long_size, int64_t ranges,
                    const int64_t *other_indices, int64_t spread, int64_t count, uint16_t *restrict buckets,
                    int64_t *restrict bucket_rows) {
    double ranges_an_index = (double)ranges / long_size;
    for (int64_t i = 0; i < count; i++) {
        buckets[i] = (int64_t)(long_indices[i] * ranges_an_index) + (other_indices[i] & (spread - 1));
        bucket_rows[buckets[i]]++;
    }
}

/* Writes each row of the buckets `first:end` at its bucket's cursor. Without `values_out`, a value is a
 * small count, and goes into the lowest bits of its key. */
void pack(const Place *places, int64_t modes, int64_t words, const int64_t *const *indices,
          const double *values, const uint16_t *buckets, int64_t count, int64_t first, int64_t end,
          int64_t *restrict cursors, uint64_t *restrict keys, double *restrict values_out) {
    for (int64_t i = 0; i < count; i++) {
        if (buckets[i] < first || buckets[i] >= end) continue;
        int64_t row = cursors[buckets[i]]++, mode = 0;
        for (int64_t w = 0; w < words; w++) {
            uint64_t word = w == words - 1 && !values_out ? (int64_t)values[i] : 0;
            for (; mode < modes && places[mode].word == w; mode++)
                word |= (uint64_t)indices[mode][i] << places[mode].shift;
            keys[row * words + w] = word;
        }
        if (values_out) values_out[row] = values[i];
    }
}

/* How a bucket is cut into groups that fit the cache: by some bits of each key's first word. */
typedef struct {
    int64_t words, value_bits, shift, groups /* a power of two */;
} Grouping;

static inline int64_t group_of(Grouping grouping, const uint64_t *key) {
    return key[0] >> grouping.shift & (grouping.groups - 1);
}

/* Past the packed batches a row is a record: its key without the value, and then a float64. */
typedef union {
    uint64_t word;
    double value;
} Field;

void count_groups(const Grouping *grouping, const Packed *batches, int64_t batch_count, int64_t bucket,
                  int64_t *restrict group_rows) {
    for (const Packed *batch = batches; batch < batches + batch_count; batch++)
        for (int64_t row = batch->starts[bucket]; row < batch->starts[bucket + 1]; row++)
            group_rows[group_of(*grouping, batch->keys + row * grouping->words)]++;
}

/* Writes each of a bucket's rows, from every batch, as a record at its group's cursor. */
void gather(const Grouping *grouping, const Packed *batches, int64_t batch_count, int64_t bucket,
            int64_t *restrict cursors, Field *restrict records) {
    int64_t words = grouping->words;
    uint64_t value_mask = ((uint64_t)1 << grouping->value_bits) - 1;
    for (const Packed *batch = batches; batch < batches + batch_count; batch++) {
        for (int64_t row = batch->starts[bucket]; row < batch->starts[bucket + 1]; row++) {
            const uint64_t *key = batch->keys + row * words;
            Field *record = records + cursors[group_of(*grouping, key)]++ * (words + 1);
            for (int64_t w = 0; w < words - 1; w++) record[w].word = key[w];
            record[words - 1].word = key[words - 1] & ~value_mask;
            if (batch->value_bytes == sizeof(double))
                record[words].value = ((const double *)batch->values)[row];
            else if (batch->value_bytes == sizeof(float))
                record[words].value = ((const float *)batch->values)[row];
            else
                record[words].value = (int64_t)(key[words - 1] & value_mask);
        }
    }
}

static inline uint64_t hash_of(const Field *record, int64_t words) {
    uint64_t hash = 0;
    for (int64_t w = 0; w < words; w++) {
        hash ^= record[w].word;
        hash = (hash ^ hash >> 32) * 0x9e3779b97f4a7c15;
        hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93;
    }
    return hash;
}

static inline int same_cell(const Field *a, const Field *b, int64_t words) {
    for (int64_t w = 0; w < words; w++)
        if (a[w].word != b[w].word) return 0;
    return 1;
}

/* Adds each record's value to the first record of the same cell, and leaves NaN in its place.
 * `slots` is scratch space for `slots_a_row` pointers for each record of the largest group. */
void sum_repeats(const Grouping *grouping, const int64_t *group_starts, Field *records, int64_t slots_a_row,
                 Field **slots) {
    int64_t words = grouping->words;
    for (int64_t group = 0; group < grouping->groups; group++) {
        uint64_t slot_count = slots_a_row * (group_starts[group + 1] - group_starts[group]);
        memset(slots, 0, slot_count * sizeof *slots);
        for (int64_t row = group_starts[group]; row < group_starts[group + 1]; row++) {
            Field *record = records + row * (words + 1);
            uint64_t at = (unsigned __int128)hash_of(record, words) * slot_count >> 64;
            while (slots[at] && !same_cell(slots[at], record, words)) at = at + 1 < slot_count ? at + 1 : 0;
            if (slots[at]) {
                slots[at][words].value += record[words].value;
                record[words].value = __builtin_nan("");
            } else {
                slots[at] = record;
            }
        }
    }
}

/* Writes the records whose value is not NaN, and returns how many. `indices` is (modes, count). */
int unpack(const Place *places, int64_t modes, int64_t words, const Field *records, int64_t count,
           int64_t *restrict indices, double *restrict values) {
    int cells = 0;
    for (const Field *record = records; record < records + count * (words + 1); record += words + 1) {
        for (int64_t mode = 0; mode < modes; mode++) {
            Place place = places[mode];
            uint64_t mask = ((uint64_t)1 << place.bits) - 1;
            indices[mode * count + cells] = record[place.word].word >> place.shift & mask;
        }
        values[cells] = record[words].value;
        cells += !__builtin_isnan(record[words].value);
    }
    return cells;
}
