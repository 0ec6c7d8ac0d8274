/* Sifts rows by their labels and keys. A row's bit lies near the place of its label's hash in the range, so rows in
 * the order of those hashes walk through the bits once. */
#include "packed.h"

/* Mirrored in stored/key_sieve.py. */
enum { WINDOW_BITS = 12 };

typedef struct {
    const Packed *columns;
    const uint64_t *label_hashes;
    const uint32_t *lengths;
    int64_t column_count, rows;
    uint64_t low, scale; /* of the hashes' upper halves */
} Keys;

/* Takes the rows whose bit is set in `tested`, or all without it. It sets their bits in `marked`, and notes them in
 * `passes`, unless those are NULL. The two sieves use the parts of a row's hash from their `shift` on. */
VECTORISED Status sieve_keys(const Keys *keys, const uint64_t *tested, int64_t tested_shift, uint64_t *marked,
                             int64_t marked_shift, uint8_t *passes) {
    enum { AT_ONCE = 16 };
    int64_t label = 0, left = keys->rows ? keys->lengths[0] : 0;
    for (int64_t start = 0; start < keys->rows; start += STRIP) {
        int count = smaller(STRIP, keys->rows - start);
        uint64_t hashes[STRIP + AT_ONCE], bases[STRIP];
        for (int at = 0, own; at < count; at += own, left -= own) {
            while (!left) left = keys->lengths[++label];
            own = smaller(left, count - at);
            for (int first = at; first < at + own; first += AT_ONCE)
                for (int i = 0; i < AT_ONCE; i++) hashes[first + i] = keys->label_hashes[label];
        }
        for (int i = 0; i < count; i++) bases[i] = ((hashes[i] >> 32) - keys->low) * keys->scale >> 32;
        for (const Packed *column = keys->columns; column < keys->columns + keys->column_count; column++) {
            uint64_t numbers[STRIP];
            if (column->bits > NARROW_BITS) {
                Packed own = *column;
                UNROLLED for (int i = 0; i < count; i++) numbers[i] = number_at(own, start + i);
            } else {
                uint32_t narrow[STRIP];
                unpack_strip(*column, start, keys->rows, narrow);
                for (int i = 0; i < count; i++) numbers[i] = narrow[i] + column->least;
            }
            for (int i = 0; i < count; i++) {
                uint64_t mixed = (hashes[i] ^ numbers[i]) * 0x9e3779b97f4a7c15;
                hashes[i] = mixed ^ mixed >> 32;
            }
        }
        for (int i = 0; i < count; i++) {
            uint64_t bit = bases[i] + (hashes[i] >> tested_shift & low_bits(WINDOW_BITS));
            if (tested && __builtin_expect(!(tested[bit / 64] >> bit % 64 & 1), 1)) continue;
            bit = bases[i] + (hashes[i] >> marked_shift & low_bits(WINDOW_BITS));
            if (marked) marked[bit / 64] |= (uint64_t)1 << bit % 64;
            if (passes) passes[start + i] = true;
        }
    }
    return OK;
}
