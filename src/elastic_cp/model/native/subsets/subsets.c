/* Moves rows between a matrix and a subset of it. Bit i of the little-endian words says whether row i is in it. */
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define WIDE __attribute__((target_clones("avx2", "default")))
#else
#define WIDE
#endif

/* Only a word's last bit ends a loop, where a test of each bit would be mispredicted. */
#define EACH_ROW(row, word, first) \
    for (uint64_t left = (word), row; left && (row = (first) + __builtin_ctzll(left), 1); left &= left - 1)

/* Copies the subset's rows to `out`, and adds the others to `rest`. */
WIDE void subset_take(const uint64_t *words, int64_t size, int64_t rank, const float *restrict rows,
                      float *restrict out, double *restrict rest) {
    for (int64_t first = 0; first < size; first += 64) {
        const uint64_t word = words[first / 64], all = size - first < 64 ? (1ull << (size - first)) - 1 : ~0ull;
        EACH_ROW(row, word, first) {
            memcpy(out, rows + row * rank, rank * sizeof(float));
            out += rank;
        }
        EACH_ROW(row, ~word & all, first)
            for (int64_t r = 0; r < rank; r++) rest[r] += rows[row * rank + r];
    }
}

/* Adds the subset's rows to theirs in `whole`. */
WIDE void subset_add(const uint64_t *words, int64_t size, int64_t rank, const float *restrict rows,
                     float *restrict whole) {
    for (int64_t first = 0; first < size; first += 64)
        EACH_ROW(row, words[first / 64], first) {
            for (int64_t r = 0; r < rank; r++) whole[row * rank + r] += rows[r];
            rows += rank;
        }
}
