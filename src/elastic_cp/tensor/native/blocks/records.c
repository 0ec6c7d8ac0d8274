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

INLINE void scatter(Groups groups, Cursor *cursors, bool are_single) {
    for (int64_t i = 0; i < groups.count; i++, groups.heads += groups.head_stride) {
        Cursor *cursor = &cursors[groups.destinations[i]], at = *cursor;
        int64_t bytes = (are_single ? 1 : groups.lengths[i]) * groups.body_stride;
        groups.bodies += bytes;
        if (!at.heads) continue;
        *cursor = (Cursor){at.heads + groups.head_stride, at.bodies + bytes};
        /* The processor follows only a few streams by itself. */
        __builtin_prefetch(at.heads + 64, 1);
        __builtin_prefetch(at.bodies + 64, 1);
        memcpy(at.heads, groups.heads, 8);
        memcpy(at.bodies, groups.bodies - bytes, 8);
        if (are_single) {
            if (groups.head_stride > 8) memcpy(at.heads + 8, groups.heads + 8, 8);
            if (bytes > 8) memcpy(at.bodies + 8, groups.bodies - bytes + 8, 8);
        } else {
            if (groups.head_stride > 8) memcpy(at.heads, groups.heads, groups.head_stride);
            if (bytes > 8) memcpy(at.bodies, groups.bodies - bytes, bytes);
        }
    }
}

void scatter_groups(const Groups *groups, int64_t rows, Cursor *cursors) {
    if (rows == groups->count && groups->head_stride <= 16 && groups->body_stride <= 16)
        scatter(*groups, cursors, true); /* raw taps: a loop without calls */
    else
        scatter(*groups, cursors, false);
}

Status records_value_type(const double *values, int64_t count, int64_t *type) {
    int widest = *type;
    for (int64_t i = 0; i < count && widest < FLOAT64; i++) widest = type_for(values[i], widest);
    *type = widest;
    return OK;
}
