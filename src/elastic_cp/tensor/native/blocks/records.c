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

/* Returns where a group goes, and moves the cursor past it. */
INLINE Cursor advance(Cursor *cursor, int64_t head_bytes, int64_t body_bytes) {
    Cursor at = *cursor;
    cursor->heads = at.heads + head_bytes, cursor->bodies = at.bodies + body_bytes;
    /* The processor follows only a few streams by itself. */
    __builtin_prefetch(at.heads + 64, 1);
    __builtin_prefetch(at.bodies + 64, 1);
    return at;
}

void scatter_groups(const Groups *given, Cursor *cursors) {
    Groups groups = *given;
    for (int64_t i = 0, bytes; i < groups.count; i++, groups.heads += groups.head_stride, groups.bodies += bytes) {
        Cursor *cursor = &cursors[groups.destinations[i]];
        bytes = groups.lengths[i] * groups.body_stride;
        if (!cursor->heads) continue;
        Cursor at = advance(cursor, groups.head_stride, bytes);
        memcpy(at.heads, groups.heads, 8);
        memcpy(at.bodies, groups.bodies, 8);
        if (groups.head_stride > 8) memcpy(at.heads, groups.heads, groups.head_stride);
        if (bytes > 8) memcpy(at.bodies, groups.bodies, bytes);
    }
}

/* The second word's offset is given apart, since a store could change the packing for all the compiler knows. */
INLINE void put_record(const Packing *packing, int count, int64_t second, Words words, int64_t i, uint8_t *record) {
    memcpy(record, &words[0][i], 8);
    if (count > 1) memcpy(record + second, &words[1][i], 8);
    for (int w = 2; w < count; w++) memcpy(record + packing->offsets[w], &words[w][i], 8);
}

INLINE void put_rows(const Packing *head, Words heads, int head_words, const Packing *body, Words bodies,
                     int body_words, int count, const uint32_t *destinations, Cursor *cursors) {
    int64_t head_stride = head->stride, head_second = head->offsets[1];
    int64_t body_stride = body->stride, body_second = body->offsets[1];
    for (int64_t i = 0; i < count; i++) {
        Cursor *cursor = &cursors[destinations[i]];
        if (!cursor->heads) continue;
        Cursor at = advance(cursor, head_stride, body_stride);
        put_record(head, head_words, head_second, heads, i, at.heads);
        put_record(body, body_words, body_second, bodies, i, at.bodies);
    }
}

void scatter_rows(const Packing *head, Words heads, const Packing *body, Words bodies, int count,
                  const uint32_t *destinations, Cursor *cursors) {
    if (head->words == 1 && body->words == 1) /* the usual cases, as constants */
        put_rows(head, heads, 1, body, bodies, 1, count, destinations, cursors);
    else if (head->words == 2 && body->words == 1)
        put_rows(head, heads, 2, body, bodies, 1, count, destinations, cursors);
    else
        put_rows(head, heads, head->words, body, bodies, body->words, count, destinations, cursors);
}

Status records_value_type(const double *values, int64_t count, int64_t *type) {
    int widest = *type;
    for (int64_t i = 0; i < count && widest < FLOAT64; i++) widest = type_for(values[i], widest);
    *type = widest;
    return OK;
}
