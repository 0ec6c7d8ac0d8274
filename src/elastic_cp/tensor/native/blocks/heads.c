#include "heads.h"

#include "packed.h"

/* Puts two letters into each byte. It leaves `letter_count` above LETTERS if the text has more. */
VECTORISED Status heads_pack_text(const uint8_t *text, int64_t size, uint8_t *letters, int64_t *letter_count,
                                  uint8_t *restrict packed) {
    uint8_t codes[256] = {0};
    UNROLLED for (int64_t i = 0; i < size; i++) codes[text[i]] = true;
    int found = 0;
    for (int byte = 0; byte < 256; byte++)
        if (codes[byte]) letters[found % LETTERS] = byte, codes[byte] = found++;
    if ((*letter_count = found) > LETTERS) return OK;
    UNROLLED for (int64_t i = 0; i < size / 2; i++) packed[i] = codes[text[2 * i]] | codes[text[2 * i + 1]] << 4;
    if (size % 2) packed[size / 2] = codes[text[size - 1]];
    return OK;
}

INLINE void unpack_text(const uint8_t *packed, const uint8_t *letters, int64_t size, uint8_t *restrict text) {
    int64_t i = 0;
#ifndef __clang__
    typedef uint8_t __attribute__((vector_size(16), aligned(1), may_alias)) Bytes;
    for (Bytes table = *(const Bytes *)letters; i + 32 <= size; i += 32) {
        Bytes both = *(const Bytes *)(packed + i / 2), low = __builtin_shuffle(table, both & 15);
        Bytes high = __builtin_shuffle(table, both >> 4), order = {0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23};
        *(Bytes *)(text + i) = __builtin_shuffle(low, high, order);
        *(Bytes *)(text + i + 16) = __builtin_shuffle(low, high, order + 8);
    }
#endif
    for (; i < size; i++) text[i] = letters[packed[i / 2] >> i % 2 * 4 & 15];
}

INLINE const uint8_t *after_column(Packed column, int64_t count) {
    return column.data + (column.bits ? (count * column.bits + 7) / 8 + 8 : 0);
}

VECTORISED Status heads_unpack(const uint8_t *part, int64_t count, int64_t is_text, int64_t *restrict memory) {
    HeadsStart start;
    memcpy(&start, part, sizeof start);
    Packed labels = {part + sizeof start, 0, start.label_bits, start.least_label};
    Packed lengths = {after_column(labels, count), 0, start.length_bits, start.least_length};
    uint32_t *its_lengths = (uint32_t *)(memory + count + is_text);
    for (int64_t first = 0; first < count; first += STRIP) {
        uint32_t strip[STRIP];
        unpack_strip(lengths, first, count, strip);
        for (int i = 0, own = smaller(STRIP, count - first); i < own; i++) its_lengths[first + i] = strip[i] + lengths.least;
    }
    if (!is_text) {
        for (int64_t i = 0; i < count; i++) memory[i] = labels.bits ? number_at(labels, i) : labels.least;
        return OK;
    }
    if (labels.bits)
        for (int64_t i = 0, end = memory[0] = 0; i < count; i++) memory[i + 1] = end += number_at(labels, i);
    else
        for (int64_t i = 0; i <= count; i++) memory[i] = i * labels.least;
    unpack_text(after_column(lengths, count), start.letters, memory[count], (uint8_t *)(its_lengths + count));
    return OK;
}
