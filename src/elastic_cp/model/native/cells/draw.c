/* Draws cells from a CP model with no negative entries: first a slice and a component, then a row of each
 * other mode from that component's table. See solvers/absent.py. */
#include <stdint.h>
#include <string.h>

/* SplitMix64's mixing function. */
static inline uint64_t mix(uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9u;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EBu;
    return bits;
}

static inline uint32_t next_random(uint64_t *state) { return mix(*state += 0x9E3779B97F4A7C15u) >> 32; }

/* Slice i gets the cells starts[i]:starts[i + 1], shared among its components in proportion to row i of
 * `chances`, which adds up to 1. Table m is (rank, lengths[m]). */
void draw_cells(int64_t slices, int64_t rank, int64_t others, uint64_t seed, const int64_t *starts,
                const float *chances, const uint32_t *const *tables, const int64_t *lengths,
                uint32_t *indices) {
    for (int64_t slice = 0; slice < slices; slice++) {
        const float *row = chances + slice * rank;
        int64_t count = starts[slice + 1] - starts[slice], component = 0;
        /* Evenly spaced points give each component its share with less noise than independent ones. */
        double offset = next_random(&seed) * 0x1p-32, reached = row[0] * (double)count;
        for (int64_t draw = 0; draw < count; draw++) {
            while (reached <= draw + offset && component + 1 < rank) {
                reached += row[++component] * (double)count;
            }
            for (int64_t mode = 0; mode < others; mode++) {
                uint64_t place = next_random(&seed) * (uint64_t)lengths[mode] >> 32;
                *indices++ = tables[mode][component * lengths[mode] + place];
            }
        }
    }
}

/* Never zero, which marks a free place in a table. Two cells of a slice share a key once in 2^63 pairs. */
static inline uint64_t key_of(const uint32_t *cell, int64_t others) {
    uint64_t key = 0;
    for (int64_t mode = 0; mode < others; mode++) {
        key = (key + cell[mode] + 1) * 0x9E3779B97F4A7C15u;
        key ^= key >> 32;
    }
    return key | 1;
}

static inline uint64_t *place_of(uint64_t key, uint64_t *table, int bits) {
    uint64_t place = key >> (64 - bits);
    while (table[place] != 0 && table[place] != key) {
        place = (place + 1) & (((uint64_t)1 << bits) - 1);
    }
    return table + place;
}

/* Sets to zero the weight of each drawn cell that is one of its slice's nonzeros. `table` is scratch space
 * for 8 numbers for each nonzero of the longest slice, and 2 at least. */
void drop_nonzeros(int64_t slices, int64_t others, const int64_t *starts, const uint32_t *indices,
                   const int64_t *drawn_starts, const uint32_t *drawn_indices, float *weights,
                   uint64_t *table) {
    for (int64_t slice = 0; slice < slices; slice++) {
        int bits = 1;
        while (((int64_t)1 << bits) < 4 * (starts[slice + 1] - starts[slice])) {
            bits++;
        }
        memset(table, 0, sizeof *table << bits);
        for (int64_t at = starts[slice]; at < starts[slice + 1]; at++) {
            uint64_t key = key_of(indices + at * others, others);
            *place_of(key, table, bits) = key;
        }
        for (int64_t at = drawn_starts[slice]; at < drawn_starts[slice + 1]; at++) {
            weights[at] *= *place_of(key_of(drawn_indices + at * others, others), table, bits) == 0;
        }
    }
}
