/* Orders each slice's entries by what they hold, for dividing.py. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { MOST_COUNTED = 128 };

static inline uint64_t stirred(uint64_t key, uint64_t more) {
    key = (key ^ more) * 0x9e3779b97f4a7c15;
    return key ^ key >> 32;
}

static int compare(const void *a, const void *b) {
    int64_t one = *(const int64_t *)a, other = *(const int64_t *)b;
    return (one > other) - (one < other);
}

/* A slice has at most 2^PLACE_BITS entries, and `marks` has room for twice the longest. `keys` has a hash of
 * each row of each mode. The values become parts of their slice's total. */
enum { PLACE_BITS = 20 };
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
__attribute__((target_clones("arch=x86-64-v3", "default")))
#endif
void canonical(const int64_t *starts, int64_t slices, int64_t modes, const uint64_t *const *keys,
               const uint32_t *indices, const double *values, const double *totals, int64_t *restrict marks,
               uint32_t *restrict indices_out, float *restrict values_out) {
    for (int64_t slice = 0; slice < slices; slice++) {
        int64_t first = starts[slice], length = starts[slice + 1] - first, *sorted = marks;
        for (int64_t i = 0; i < length; i++) {
            uint64_t hash;
            memcpy(&hash, &values[first + i], sizeof hash);
            hash = stirred(0, hash);
            for (int64_t m = 0; m < modes; m++) hash = stirred(hash, keys[m][indices[(first + i) * modes + m]]);
            marks[i] = hash >> (PLACE_BITS + 1) << PLACE_BITS | i;
        }
        if (length > MOST_COUNTED) {
            qsort(marks, length, sizeof *marks, compare);
        } else { /* Counting the smaller ones takes no branch. */
            sorted += length;
            for (int64_t i = 0; i < length; i++) {
                int64_t smaller = 0;
                for (int64_t j = 0; j < length; j++) smaller += marks[j] < marks[i];
                sorted[smaller] = marks[i];
            }
        }
        for (int64_t i = 0; i < length; i++) {
            int64_t from = first + (sorted[i] & ((1 << PLACE_BITS) - 1)), to = first + i;
            for (int64_t m = 0; m < modes; m++) indices_out[to * modes + m] = indices[from * modes + m];
            values_out[to] = values[from] / totals[slice];
        }
    }
}
