/* Draws cells from a CP model with no negative entries: first a slice and a component, then a row of each
 * other mode from that component's table. See general/absent.py. */
#include <stdint.h>

/* SplitMix64, cut to 32 bits. */
static inline uint32_t next_random(uint64_t *state) {
    uint64_t bits = *state += 0x9E3779B97F4A7C15u;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9u;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EBu;
    return (uint32_t)(bits >> 32);
}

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
