/* Batcher's bitonic sort of 32-bit numbers, which wide.c includes once for each width of vector.
 *
 * It has the form in which every comparison puts the smaller number first. So the pairs of vectors that are lacking
 * to a power of two can be left out. Within a pair, one vector has the earlier number of each comparison and the
 * other has the later, so that no minimum or maximum is thrown away. */

typedef uint32_t __attribute__((vector_size(4 * LANES), may_alias)) NAMED(Numbers);
typedef uint32_t __attribute__((vector_size(4 * LANES), aligned(4), may_alias)) NAMED(Unaligned);
#define Numbers NAMED(Numbers)
#define Unaligned NAMED(Unaligned)
#define PLACES (*(const Unaligned *)LANE_NUMBERS)

/* A pair is laid out for the comparison of the places that differ in some `bits`. LANES is the plain order. */
typedef struct {
    Numbers early, late;
} NAMED(Pair);
#define Pair NAMED(Pair)

/* The numbers of these places, from a pair that is laid out for `bits`. */
TARGET INLINE Numbers NAMED(picked)(Pair pair, uint32_t bits, Numbers places) {
    uint32_t top = 1u << (bits_for(bits) - 1);
    Numbers are_late = (Numbers)((places & top) != 0), early = places ^ (are_late & bits);
    return __builtin_shuffle(pair.early, pair.late, (early & (top - 1)) | (early >> 1 & -top) | (are_late & LANES));
}

TARGET INLINE Pair NAMED(laid_out)(Pair pair, uint32_t before, uint32_t bits) {
    uint32_t top = 1u << (bits_for(bits) - 1);
    Numbers early = (PLACES & (top - 1)) | (PLACES & -top) << 1;
    return (Pair){NAMED(picked)(pair, before, early), NAMED(picked)(pair, before, early ^ bits)};
}

TARGET INLINE Pair NAMED(compared)(Pair pair, uint32_t before, uint32_t bits) {
    pair = NAMED(laid_out)(pair, before, bits);
    return (Pair){EACH(min, pair.early, pair.late), EACH(max, pair.early, pair.late)};
}

/* Sorts each run of twice `gap` places, which rises and then falls. It leaves the layout for 1. */
TARGET INLINE Pair NAMED(merged)(Pair pair, uint32_t before, uint32_t gap) {
    if (gap >= 16) pair = NAMED(compared)(pair, before, 16), before = 16;
    if (gap >= 8) pair = NAMED(compared)(pair, before, 8), before = 8;
    if (gap >= 4) pair = NAMED(compared)(pair, before, 4), before = 4;
    if (gap >= 2) pair = NAMED(compared)(pair, before, 2), before = 2;
    return NAMED(compared)(pair, before, 1);
}

TARGET INLINE Pair NAMED(sorted_pair)(Pair pair) {
    pair = NAMED(compared)(pair, 1, 1);
    pair = NAMED(merged)(NAMED(compared)(pair, 1, 3), 3, 1);
    pair = NAMED(merged)(NAMED(compared)(pair, 1, 7), 7, 2);
    pair = NAMED(merged)(NAMED(compared)(pair, 1, 15), 15, 4);
    if (LANES > 8) pair = NAMED(merged)(NAMED(compared)(pair, 1, 31), 31, 8);
    return NAMED(laid_out)(pair, 1, LANES);
}

TARGET INLINE Pair NAMED(reversed)(Pair pair) {
    return (Pair){__builtin_shuffle(pair.late, PLACES ^ (LANES - 1)), __builtin_shuffle(pair.early, PLACES ^ (LANES - 1))};
}

TARGET INLINE void NAMED(order)(Pair *first, Pair *second, bool flips) {
    Pair one = *first, other = flips ? NAMED(reversed)(*second) : *second;
    *first = (Pair){EACH(min, one.early, other.early), EACH(min, one.late, other.late)};
    other = (Pair){EACH(max, one.early, other.early), EACH(max, one.late, other.late)};
    *second = flips ? NAMED(reversed)(other) : other;
}

/* With a constant number of `pairs`, the loops are unrolled and `all` stays in registers. */
#define SORT_PAIRS(LOOP, all, pairs)                                                                                \
    LOOP for (int i = 0; i < pairs; i++) {                                                                          \
        Pair some = {((const Unaligned *)numbers)[2 * i], ((const Unaligned *)numbers)[2 * i + 1]};                 \
        if (i == pairs - 1) {                                                                                       \
            some.early |= (Numbers)(PLACES >= (uint32_t)(count - 2 * i * LANES));                                   \
            some.late |= (Numbers)(PLACES + LANES >= (uint32_t)(count - 2 * i * LANES));                            \
        }                                                                                                           \
        all[i] = NAMED(sorted_pair)(some);                                                                          \
    }                                                                                                               \
    LOOP for (int level = 0; level < bits_for(pairs - 1); level++) {                                                \
        int half = 1 << level;                                                                                      \
        LOOP for (int step = 0; step <= level; step++) {                                                            \
            int gap = half >> step;                                                                                 \
            LOOP for (int i = gap; i < pairs; i = (i + 1) | gap)                                                    \
                NAMED(order)(&all[i ^ (step ? gap : 2 * half - 1)], &all[i], !step);                                \
        }                                                                                                           \
        int end = (pairs - 1) & half ? pairs : (pairs - 1) & -half; /* A run without a partner is sorted. */        \
        LOOP for (int i = 0; i < end; i++) all[i] = NAMED(laid_out)(NAMED(merged)(all[i], LANES, LANES), 1, LANES); \
    }                                                                                                               \
    LOOP for (int i = 0; i < pairs; i++)                                                                            \
        ((Unaligned *)sorted)[2 * i] = all[i].early, ((Unaligned *)sorted)[2 * i + 1] = all[i].late

TARGET INLINE void NAMED(sort_few)(const uint32_t *numbers, int count, uint32_t *sorted, const int pairs) {
    Pair all[4];
    SORT_PAIRS(UNROLLED, all, pairs);
}

TARGET static void NAMED(sort)(const uint32_t *numbers, int count, uint32_t *sorted) {
    Pair all[WIDE_SORTED / (2 * LANES)];
    int pairs = (count + 2 * LANES - 1) / (2 * LANES);
    switch (pairs) {
        case 0: return;
        case 1: return NAMED(sort_few)(numbers, count, sorted, 1);
        case 2: return NAMED(sort_few)(numbers, count, sorted, 2);
        case 3: return NAMED(sort_few)(numbers, count, sorted, 3);
        case 4: return NAMED(sort_few)(numbers, count, sorted, 4);
    }
    SORT_PAIRS(, all, pairs);
}

#undef SORT_PAIRS
#undef Pair
#undef PLACES
#undef Unaligned
#undef Numbers
#undef LANES
#undef TARGET
#undef NAMED
#undef EACH
