#include "records.h"

Packing packing_of(const Field *fields, int count) {
    Packing packing = {.fields = count, .words = 1};
    int used = 0; /* bits of the last word */
    for (int f = 0; f < count; f++) {
        int bits = fields[f].bits;
        if (used + bits > 64) {
            packing.offsets[packing.words] = packing.offsets[packing.words - 1] + (used + 7) / 8;
            packing.words++;
            used = 0;
        }
        packing.places[f] = (Place){packing.words - 1, bits ? used : 0, low_bits(bits), fields[f].base};
        used += bits;
    }
    packing.stride = packing.offsets[packing.words - 1] + (used + 7) / 8;
    return packing;
}

/* May write up to PADDING bytes more. */
INLINE void copy_records(uint8_t *to, const uint8_t *from, int64_t bytes) {
    memcpy(to, from, 8);
    if (bytes > 16)
        memcpy(to, from, bytes);
    else if (bytes > 8)
        memcpy(to + 8, from + 8, 8);
}

void scatter_groups(const Groups *given, Cursor *cursors) {
    Groups groups = *given;
    for (int64_t i = 0; i < groups.count; i++) {
        Cursor *cursor = &cursors[groups.destinations[i]], at = *cursor;
        int64_t bytes = groups.lengths[i] * groups.body_stride;
        groups.bodies += bytes;
        if (!at.heads) continue;
        *cursor = (Cursor){at.heads + groups.head_stride, at.bodies + bytes};
        /* The processor follows only a few streams by itself. */
        __builtin_prefetch(at.heads + 64, 1);
        __builtin_prefetch(at.bodies + 64, 1);
        copy_records(at.heads, groups.heads + i * groups.head_stride, groups.head_stride);
        copy_records(at.bodies, groups.bodies - bytes, bytes);
    }
}

Status records_value_type(const double *values, int64_t count, int64_t *type) {
    int widest = *type;
    for (int64_t i = 0; i < count && widest < FLOAT64; i++) widest = type_for(values[i], widest);
    *type = widest;
    return OK;
}
