/* Records: rows of unsigned fields, each as few bytes wide as its column needs. The last field is the value.
 *
 * Fields are read and written as whole words, so every list of records is followed by PADDING bytes. */
#pragma once

#include "common.h"

enum { PADDING = 8, MAX_FIELDS = MAX_MODES + 1 };

/* A field holds its column's number minus `base`. */
typedef struct {
    uint64_t base;
    int64_t bytes;
} Field;

typedef struct {
    const void *items;
    int64_t item_bytes;
} Column;

/* A value's width names its type, and each type holds all the values of the narrower ones. */
enum { UINT8 = 1, UINT16 = 2, FLOAT32 = 4, FLOAT64 = 8 };

INLINE uint64_t low_bits(int bits) { return bits == 64 ? UINT64_MAX : ((uint64_t)1 << bits) - 1; }

INLINE int64_t record_bytes(const Field *fields, int64_t count) {
    int64_t bytes = 0;
    for (int64_t f = 0; f < count; f++) bytes += fields[f].bytes;
    return bytes;
}

typedef union {
    uint64_t bits;
    float float32;
    double float64;
} ValueBits;

INLINE double value_of(uint64_t bits, int type) {
    ValueBits value = {bits};
    return type <= UINT16 ? (double)(uint32_t)bits : type == FLOAT32 ? value.float32 : value.float64;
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

/* Appends each row, as a record, at the cursor of its destination. */
Status records_scatter(const Column *columns, const Field *fields, int64_t field_count, int64_t rows,
                       const uint32_t *destinations, uint8_t **cursors);
