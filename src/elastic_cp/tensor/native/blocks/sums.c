/* Adds a file's sums to a block's. stored/file_sums.py describes them. */
#include "common.h"

/* `bytes` has one for each pair of a first and an offset, whose sum is the place of its cell. */
Status sums_add_bytes(const uint8_t *bytes, int64_t weight, const int64_t *firsts, int64_t first_count, const int64_t *offsets,
                      int64_t count, void *cells, int64_t has_floats) {
    for (const int64_t *first = firsts; first < firsts + first_count; first++, bytes += count) {
        if (has_floats)
            for (int64_t i = 0; i < count; i++) ((double *)cells)[*first + offsets[i]] += bytes[i] * weight;
        else
            UNROLLED for (int64_t i = 0; i < count; i++) ((uint32_t *)cells)[*first + offsets[i]] += bytes[i] * weight;
    }
    return OK;
}
