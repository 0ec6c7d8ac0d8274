/* Records: rows of unsigned fields, each as few bits wide as its column needs.
 *
 * Neighbouring rows of one slice are a group. Its head is a record of the slice's label and the number of rows,
 * and each row's body a record of all else. Records are read and written as whole words, so every list of them
 * is followed by PADDING bytes. */
#pragma once

#include "wide.h"

enum { PADDING = 8, MAX_FIELDS = 40, MAX_PLACES = 49 /* of a head and a body together */ };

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
    int fields, words;
    int64_t stride;
    int offsets[MAX_FIELDS]; /* of each word in a record */
    Place places[MAX_PLACES];
} Packing;

/* A strip of records, by word. */
typedef uint64_t Words[MAX_FIELDS][STRIP] __attribute__((aligned(64)));

/* Where a list of groups is being written. */
typedef struct {
    uint8_t *heads, *bodies;
} Cursor;

/* A value's width names its type, and each type holds all the values of the narrower ones. */
enum { UINT8 = 1, UINT16 = 2, FLOAT32 = 4, FLOAT64 = 8 };

PRIVATE Packing packing_of(const Field *fields, int count);

INLINE void load_words(const Packing *packing, const uint8_t *records, int count, Words words) {
    for (int w = 0; w < packing->words; w++)
        load_strided(records + packing->offsets[w], packing->stride, count, words[w]);
}

/* `wanted` has a bit for each word. */
INLINE void load_some_words(const Packing *packing, uint64_t wanted, const uint8_t *records, int count, Words words) {
    for (; wanted; wanted &= wanted - 1) {
        int w = __builtin_ctzll(wanted);
        load_strided(records + packing->offsets[w], packing->stride, count, words[w]);
    }
}

INLINE void store_record(const Packing *packing, Words words, int i, uint8_t *record) {
    memcpy(record, &words[0][i], 8);
    for (int w = 1; w < packing->words; w++) memcpy(record + packing->offsets[w], &words[w][i], 8);
}

/* Leaves what follows the records as it was. */
INLINE void store_words(const Packing *packing, Words words, int count, uint8_t *restrict records) {
    int64_t stride = packing->stride;
    if (vector_bits == 512 && packing->words == 1 && stride != 4) return wide_store(words[0], stride, count, records);
    uint64_t after = load(records + count * stride, 8);
    if (stride == 4)
        for (int i = 0; i < count; i++) ((Unaligned32 *)records)[i] = words[0][i];
    else if (packing->words == 1)
        UNROLLED for (int i = 0; i < count; i++) memcpy(records + i * stride, &words[0][i], 8);
    else if (packing->words == 2)
        for (int64_t i = 0, offset = packing->offsets[1]; i < count; i++)
            memcpy(records + i * stride, &words[0][i], 8), memcpy(records + i * stride + offset, &words[1][i], 8);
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

/* Of one record, whose words are side by side. */
INLINE uint64_t field_in(const uint64_t *words, Place place) {
    return (words[place.word] >> place.shift & place.mask) + place.base;
}

/* The field must be clear. */
INLINE void put_field(Place place, Words words, int i, uint64_t number) {
    words[place.word][i] |= ((number - place.base) & place.mask) << place.shift;
}

INLINE void get_fields(Place place, Words words, int count, uint64_t *restrict numbers) {
    for (int i = 0; i < count; i++) numbers[i] = get_field(place, words, i);
}

INLINE void put_fields(Place place, Words words, int count, const uint64_t *restrict numbers) {
    for (int i = 0; i < count; i++) put_field(place, words, i, numbers[i]);
}

INLINE void move_fields(Place from, Words read, Place to, Words written, int count) {
    const uint64_t *restrict in = read[from.word];
    uint64_t *restrict out = written[to.word], offset = from.base - to.base;
    for (int i = 0; i < count; i++) out[i] |= (((in[i] >> from.shift & from.mask) + offset) & to.mask) << to.shift;
}

/* How records get from one packing into another that holds them. Fields that keep their distance move together,
 * and one sum for each word changes all the bases. */
typedef struct {
    int count, words;
    uint64_t read; /* a bit for each word */
    uint64_t offsets[MAX_FIELDS];
    struct {
        int from, to, shift;
        uint64_t mask;
    } moves[MAX_PLACES];
} Repacking;

/* `from` has a place for each field of `to`. Those with a bit in `left_clear` are for the caller to put. */
PRIVATE void plan_repacking(const Place *from, const Packing *to, uint64_t left_clear, Repacking *plan);

INLINE void repack_words(const Repacking *plan, Words read, int count, Words written) {
    for (int w = 0; w < plan->words; w++) {
        uint64_t *restrict out = written[w], offset = plan->offsets[w];
        bool is_first = true;
        for (int m = 0; m < plan->count; m++) {
            if (plan->moves[m].to != w) continue;
            const uint64_t *restrict in = read[plan->moves[m].from], mask = plan->moves[m].mask;
            int left = larger(plan->moves[m].shift, 0), right = larger(-plan->moves[m].shift, 0);
            if (is_first)
                for (int i = 0; i < count; i++) out[i] = offset + ((in[i] & mask) >> right << left);
            else
                for (int i = 0; i < count; i++) out[i] += (in[i] & mask) >> right << left;
            is_first = false;
        }
        for (int i = 0; is_first && i < count; i++) out[i] = offset;
    }
}

typedef struct {
    int64_t count, head_stride, body_stride;
    const uint8_t *heads, *bodies;
    const uint32_t *lengths, *destinations;
} Groups;

/* Appends each group at the cursor of its destination, unless that is NULL. */
PRIVATE void scatter_groups(const Groups *groups, Cursor *cursors);

/* The same for a strip of whole rows, straight from their words. */
PRIVATE void scatter_rows(const Packing *packing, Words words, int count, const uint32_t *destinations, Cursor *cursors);

/* How each field was last squeezed. It begins zeroed, and can serve several lists of like records. */
typedef struct {
    int rows_left, of[MAX_PLACES];
} Choices;

/* Returns the end of what it wrote. */
PRIVATE uint8_t *squeeze_records(const Packing *packing, const uint8_t *records, int64_t rows, Choices *choices,
                                 uint8_t *out);
/* Returns the end of what it read, or NULL if that is malformed. PADDING must follow `end`. */
PRIVATE const uint8_t *expand_records(const Packing *packing, const uint8_t *at, const uint8_t *end,
                                      int64_t rows, uint8_t *records);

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
