/* A segment is one batch's rows for one block, and a chunk is some segments, one after another:
 *
 *   SegmentHeader
 *   the Range of each field that is not all zero, the head's first; each end is a count of bytes, and those
 *   the heads, PADDING, the bodies, PADDING; or both lists squeezed, and PADDING
 *   for each field of TEXTS, a TextList and its labels
 *
 * A label follows its length, which is one byte, or 255 and a uint32. */
#pragma once

#include "rows.h"

typedef struct __attribute__((packed)) {
    uint32_t groups, rows;
    uint64_t record_bytes;
    uint64_t vocabulary; /* its hash, or 0 if none was used */
    uint64_t ranged;     /* a bit for each field */
    uint8_t value_type, is_squeezed;
} SegmentHeader;

/* Numbers below `known` are places in the field's vocabulary. The listed labels have the next ones. */
typedef struct __attribute__((packed)) {
    uint32_t known, listed;
} TextList;

enum { HEADS, BODIES, LISTS };

/* Of a list's first field, among all the fields. */
INLINE int first_field(int list) { return list == HEADS ? 0 : HEAD_FIELDS; }
