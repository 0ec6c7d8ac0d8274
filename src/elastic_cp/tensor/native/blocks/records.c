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

void plan_repacking(const Place *from, const Packing *to, uint64_t left_clear, Repacking *plan) {
    plan->count = plan->read = 0, plan->words = to->words;
    for (int w = 0; w < to->words; w++) plan->offsets[w] = 0;
    for (int f = 0; f < to->fields; f++) {
        Place old = from[f], new = to->places[f];
        if (!new.mask || left_clear >> f & 1) continue;
        plan->offsets[new.word] += (old.base - new.base) << new.shift;
        if (!old.mask) continue;
        __auto_type move = plan->moves;
        int shift = new.shift - old.shift;
        move[plan->count] = (__typeof__(*move)){old.word, new.word, shift};
        while (move->from != old.word || move->to != new.word || move->shift != shift) move++;
        plan->count += !move->mask;
        move->mask |= old.mask << old.shift;
        plan->read |= (uint64_t)1 << old.word;
    }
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

INLINE void put_rows(const Packing *packing, Words words, int word_count, int count, const uint32_t *destinations,
                     Cursor *cursors) {
    /* A store could change the packing, for all the compiler knows. */
    int64_t stride = packing->stride, second = packing->offsets[1];
    for (int64_t i = 0; i < count; i++) {
        uint8_t **cursor = &cursors[destinations[i]].heads, *record = *cursor;
        if (!record) continue;
        *cursor = record + stride;
        __builtin_prefetch(record + 64, 1);
        memcpy(record, &words[0][i], 8);
        if (word_count > 1) memcpy(record + second, &words[1][i], 8);
        for (int w = 2; w < word_count; w++) memcpy(record + packing->offsets[w], &words[w][i], 8);
    }
}

void scatter_rows(const Packing *packing, Words words, int count, const uint32_t *destinations, Cursor *cursors) {
    switch (packing->words) { /* the usual cases, as constants */
        case 1: return put_rows(packing, words, 1, count, destinations, cursors);
        case 2: return put_rows(packing, words, 2, count, destinations, cursors);
        case 3: return put_rows(packing, words, 3, count, destinations, cursors);
        default: return put_rows(packing, words, packing->words, count, destinations, cursors);
    }
}

Status records_value_type(const double *values, int64_t count, int64_t *type) {
    int widest = *type;
    for (int64_t i = 0; i < count && widest < FLOAT64; i++) widest = type_for(values[i], widest);
    *type = widest;
    return OK;
}
