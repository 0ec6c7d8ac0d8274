/* Records: rows of unsigned fields, each as few bits wide as its column needs.
 *
 * Neighbouring rows of one slice are a group. Its head is a record of the slice and the number of rows, and
 * each row's body a record of the other modes and the value. Records are read and written as whole words, so
 * every list of them is followed by PADDING bytes. */
#pragma once

#include "common.h"

enum { PADDING = 8, MAX_FIELDS = MAX_MODES + 1 };
enum { SLICE, LENGTH, HEAD_FIELDS };

/* A field holds its column's number minus `base`. */
typedef struct {
    uint64_t base;
    int64_t bits;
} Field;

/* Where a field lies in a record or a key. No field straddles two words. */
typedef struct {
    int word, shift;
    uint64_t mask, base;
} Place;

typedef struct {
    int words;
    int64_t stride;
    int offsets[MAX_FIELDS]; /* of each word in a record */
    Place places[MAX_FIELDS];
} Packing;

/* A tile of records, by word. */
typedef uint64_t Words[MAX_FIELDS][TILE];

/* Where a list of groups is being written. */
typedef struct {
    uint8_t *heads, *bodies;
} Cursor;

/* A value's width names its type, and each type holds all the values of the narrower ones. */
enum { UINT8 = 1, UINT16 = 2, FLOAT32 = 4, FLOAT64 = 8 };

INLINE int type_with(int64_t bits) { return bits <= 8 ? UINT8 : bits <= 16 ? UINT16 : bits / 8; }

INLINE uint64_t low_bits(int bits) { return bits == 64 ? UINT64_MAX : ((uint64_t)1 << bits) - 1; }

/* The place of a mode's field in a body. The value's is that of the mode after the last. */
INLINE int body_field(int mode, int slice_mode) { return mode - (mode > slice_mode); }

PRIVATE Packing packing_of(const Field *fields, int count);

INLINE void load_words(const Packing *packing, const uint8_t *records, int count, Words words) {
    int64_t stride = packing->stride;
    for (int w = 0; w < packing->words; w++) {
        const uint8_t *from = records + packing->offsets[w];
        uint64_t *restrict to = words[w];
        if (stride == 4) /* the usual case, which as a constant is vectorised */
            for (int i = 0; i < count; i++) to[i] = ((const Unaligned32 *)from)[i];
        else
            for (int i = 0; i < count; i++) to[i] = load(from + i * stride, 8);
    }
}

INLINE void store_record(const Packing *packing, Words words, int i, uint8_t *record) {
    memcpy(record, &words[0][i], 8);
    for (int w = 1; w < packing->words; w++) memcpy(record + packing->offsets[w], &words[w][i], 8);
}

/* Leaves what follows the records as it was. */
INLINE void store_words(const Packing *packing, Words words, int count, uint8_t *restrict records) {
    int64_t stride = packing->stride;
    uint64_t after = load(records + count * stride, 8);
    if (stride == 4)
        for (int i = 0; i < count; i++) ((Unaligned32 *)records)[i] = words[0][i];
    else
        for (int i = 0; i < count; i++) store_record(packing, words, i, records + i * stride);
    memcpy(records + count * stride, &after, 8);
}

INLINE void clear_words(const Packing *packing, int count, Words words) {
    for (int w = 0; w < packing->words; w++) memset(words[w], 0, count * sizeof(uint64_t));
}

INLINE uint64_t get_field(Place place, Words words, int i) {
    return (words[place.word][i] >> place.shift & place.mask) + place.base;
}

/* The field must be clear. */
INLINE void put_field(Place place, Words words, int i, uint64_t number) {
    words[place.word][i] |= ((number - place.base) & place.mask) << place.shift;
}

/* Appends each group at the cursor of its destination, unless that is NULL. `bodies` has them in order. */
Status records_scatter(const Field *head_fields, int64_t groups, const int64_t *slices, const uint32_t *lengths,
                       const uint32_t *destinations, const uint8_t *bodies, int64_t body_stride,
                       Cursor *cursors);

/* Undoes `records_squeeze` for `together` lists, each of which is followed by PADDING in `records`. */
Status records_expand(const Field *fields, const int64_t *field_counts, int64_t together, const int64_t *rows,
                      const uint8_t *squeezed, int64_t bytes, uint8_t *records);

typedef union {
    uint64_t bits;
    float float32;
    double float64;
} ValueBits;

INLINE double value_of(uint64_t bits, int type) {
    ValueBits value = {bits};
    return type <= UINT16 ? (double)(int32_t)bits : type == FLOAT32 ? value.float32 : value.float64;
}

INLINE uint64_t bits_of(double number, int type) {
    ValueBits value = {0};
    if (type <= UINT16) return (uint32_t)number;
    if (type == FLOAT32)
        value.float32 = (float)number;
    else
        value.float64 = number;
    return value.bits;
}

/* The narrowest type, from `type` on, that holds the number exactly. */
INLINE int type_for(double number, int type) {
    if (type <= UINT16 && number >= 0 && number <= UINT16_MAX && number == (uint32_t)number)
        return number > UINT8_MAX ? UINT16 : type;
    return type <= FLOAT32 && number == (float)number ? FLOAT32 : FLOAT64;
}
