/* A segment is one batch's rows for one block, and a chunk is some segments, one after another:
 *
 *   SegmentHeader
 *   the Range of each field that is not all zero, the head's first; each end is a count of bytes, and those
 *   the heads, PADDING, the bodies, PADDING; or both lists squeezed, and PADDING
 *   for each field of TEXTS, a TextList and its labels
 *
 * A label follows its length, which is one byte, or 255 and a uint32. Rows that are single, as raw taps are, have
 * their bodies within their heads, so that each is one record. */
#pragma once

#include "rows.h"

typedef struct __attribute__((packed)) {
    uint32_t groups, rows;
    uint64_t record_bytes;
    uint64_t vocabulary; /* its hash, or 0 if none was used */
    uint64_t ranged;     /* a bit for each field */
    uint8_t value_type, is_squeezed, are_single;
} SegmentHeader;

/* Numbers below `known` are places in the field's vocabulary. The listed labels have the next ones. */
typedef struct __attribute__((packed)) {
    uint32_t known, listed;
} TextList;

enum { HEADS, BODIES, LISTS };

/* Of a list's first field, among all the fields. */
INLINE int first_field(int list) { return list == HEADS ? 0 : HEAD_FIELDS; }

static inline void find_packings(const Ranges *ranges, bool are_single, Packing *packings) {
    _Static_assert(MAX_PLACES == HEAD_FIELDS + MAX_FIELDS, "room for both");
    for (int list = 0; list < LISTS; list++) packings[list] = packing_for(&ranges[list]);
    if (!are_single) return;
    Field fields[MAX_PLACES]; /* The body's bits come first, and so share a word with the head's narrow fields. */
    int count = 0, body = packings[BODIES].fields;
    for (int list = BODIES; list >= HEADS; list--)
        for (const Place *at = packings[list].places, *end = at + packings[list].fields; at < end; at++)
            fields[count++] = (Field){at->base, bits_for(at->mask)};
    Packing joint = packings[HEADS] = packing_of(fields, count);
    for (int f = 0; f < count; f++) packings[HEADS].places[f] = joint.places[f < HEAD_FIELDS ? body + f : f - HEAD_FIELDS];
    packings[BODIES].fields = packings[BODIES].words = packings[BODIES].stride = 0;
}

/* The list whose records have the field. */
INLINE int list_of(const Packing *packings, int field) { return field >= packings[HEADS].fields; }

INLINE const Place *place_of(const Packing *packings, int field) {
    return &packings[list_of(packings, field)].places[field - first_field(list_of(packings, field))];
}
