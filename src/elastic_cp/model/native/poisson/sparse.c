/* Rows without their zeros. sparse_rows.py describes the form. Entries are moved as bits, so none changes. */
#include <stdint.h>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

enum { WORD = 32 };

static inline uint32_t pattern_of(const uint32_t *entries, int64_t count) {
    uint32_t pattern = 0;
    int64_t at = 0;
#ifdef __SSE2__
    for (; at + 4 <= count; at += 4) {
        const __m128i zeros = _mm_cmpeq_epi32(_mm_loadu_si128((const __m128i *)(entries + at)), _mm_setzero_si128());
        pattern |= (uint32_t)(15 ^ _mm_movemask_ps(_mm_castsi128_ps(zeros))) << at;
    }
#endif
    for (; at < count; at++) pattern |= (uint32_t)(entries[at] != 0) << at;
    return pattern;
}

/* Sets `*found` to the number of values, or gives up with more than `most`. `values` has room for a row beyond. */
void sparse_pack(const uint32_t *rows, int64_t count, int64_t rank, int64_t most, uint32_t *patterns, uint32_t *values,
                 int64_t *found) {
    int64_t next = 0;
    for (int64_t row = 0; row < count && next <= most; row++)
        for (int64_t first = 0; first < rank; first += WORD) {
            const uint32_t *entries = rows + row * rank + first;
            uint32_t left = *patterns++ = rank - first < WORD ? pattern_of(entries, rank - first) : pattern_of(entries, WORD);
            for (; left; left &= left - 1) values[next++] = entries[__builtin_ctz(left)];
        }
    *found = next;
}

#define EACH_VALUE(column)                                                                     \
    for (int64_t first = 0, column; first < rank; first += WORD)                               \
        for (uint32_t left = *patterns++; left && (column = first + __builtin_ctz(left), 1); left &= left - 1, values++)

/* `rows` are zero. */
void sparse_unpack(const uint32_t *patterns, const uint32_t *values, int64_t count, int64_t rank, uint32_t *rows) {
    for (int64_t row = 0; row < count; row++) EACH_VALUE(column) rows[row * rank + column] = *values;
}

/* Adds each column's sum, and after those its squares, to `norms`. */
void sparse_norms(const uint32_t *patterns, const float *values, int64_t count, int64_t rank, double *norms) {
    for (int64_t row = 0; row < count; row++)
        EACH_VALUE(column) norms[column] += *values, norms[rank + column] += (double)*values * *values;
}

/* Writes each row, times the `scales`, at its place in `columns`, which are zero. */
void sparse_columns(const uint32_t *patterns, const float *values, int64_t count, int64_t rank, const int64_t *places,
                    const double *scales, float *columns) {
    for (int64_t row = 0; row < count; row++)
        EACH_VALUE(column) columns[column * count + places[row]] = *values * scales[column];
}

/* Writes a row for each of the `wanted` keys, which sums to its total. Both lists of keys rise. A known key gets
 * its row's shares, at the `places` of their columns, but for a hundredth that is even, as other keys' rows are. */
void sparse_continue(const uint32_t *patterns, const float *values, int64_t count, int64_t rank, const uint64_t *known,
                     const uint64_t *wanted, int64_t length, const double *totals, const int64_t *places, float *out) {
    const int64_t words = (rank + WORD - 1) / WORD;
    for (int64_t row = 0, next = 0; row < length; row++, out += rank) {
        for (; next < count && known[next] < wanted[row]; next++) EACH_VALUE(column) (void)column;
        const float *own_values = values;
        float sum = 0;
        if (next < count && known[next] == wanted[row]) {
            EACH_VALUE(column) (void)column, sum += *values;
            next++;
        }
        const float even = totals[row] / rank * (sum > 0 ? 0.01 : 1), scale = totals[row] * 0.99 / sum;
        for (int64_t column = 0; column < rank; column++) out[column] = even;
        if (!(sum > 0)) continue;
        patterns -= words, values = own_values;
        EACH_VALUE(column) out[places[column]] += *values * scale;
    }
}
