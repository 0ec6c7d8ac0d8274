/* A file's sums. stored/file_sums.py describes them. */
#include "sums.h"

#include "packed.h"
#include "wide.h"

/* Counts a tile's rows. The first of its `columns` is the dated one, and each of the others is a mode. */
VECTORISED Status sums_count(const Packed *columns, int64_t modes, int64_t rows, const Sums *sums) {
    SumsStrip strip __attribute__((aligned(64)));
    for (int64_t start = 0; start < rows; start += STRIP) {
        int count = smaller(STRIP, rows - start);
        unpack_strip(columns[0], start, rows, strip.rows[0]);
        look_up(sums->stamps + columns[0].least, strip.rows[0], count, strip.stamps);
        for (int mode = 0; mode < modes; mode++) {
            unpack_strip(columns[1 + mode], start, rows, strip.rows[mode]);
            for (uint32_t i = 0, least = columns[1 + mode].least; least && i < STRIP; i++) strip.rows[mode][i] += least;
        }
        add_to_sums(sums, &strip, modes, count);
    }
    return OK;
}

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
