/* Batcher's bitonic sort of 32-bit numbers, which wide.c includes once for each width of vector.
 *
 * It has the form in which every comparison puts the smaller number first. So the vectors that are lacking to a
 * power of two can be left out. */

typedef uint32_t __attribute__((vector_size(4 * LANES), aligned(4), may_alias)) NAMED(Numbers);
#define Numbers NAMED(Numbers)

/* Each lane gets the number of the one whose place differs in `bits`. */
#define PARTNERS(numbers, bits) __builtin_shuffle(numbers, *(const Numbers *)LANE_NUMBERS ^ (bits))

TARGET INLINE Numbers NAMED(in_order)(Numbers numbers, uint32_t bits) {
    Numbers others = PARTNERS(numbers, bits), places = *(const Numbers *)LANE_NUMBERS;
    Numbers are_later = (Numbers)(places > (places ^ bits));
    return __builtin_shuffle(EACH(min, numbers, others), EACH(max, numbers, others), places + (are_later & LANES));
}

/* Sorts each run of so many lanes, which rises and then falls. */
TARGET INLINE Numbers NAMED(merged)(Numbers numbers, int lanes) {
    if (lanes > 8) numbers = NAMED(in_order)(numbers, 8);
    if (lanes > 4) numbers = NAMED(in_order)(numbers, 4);
    if (lanes > 2) numbers = NAMED(in_order)(numbers, 2);
    return NAMED(in_order)(numbers, 1);
}

TARGET static void NAMED(sort)(uint32_t *numbers, int count) {
    Numbers *all = (Numbers *)numbers;
    int vectors = (count + LANES - 1) / LANES;
    for (int i = 0; i < vectors; i++) {
        Numbers some = all[i] | (Numbers)(*(const Numbers *)LANE_NUMBERS >= (uint32_t)(count - i * LANES));
        some = NAMED(merged)(NAMED(in_order)(NAMED(in_order)(some, 1), 3), 2);
        some = NAMED(merged)(NAMED(in_order)(some, 7), 4);
        all[i] = LANES > 8 ? NAMED(merged)(NAMED(in_order)(some, 15), 8) : some;
    }
    for (int half = 1; half < vectors; half *= 2) {
        for (int later = half; later < vectors; later = (later + 1) | half) {
            Numbers one = all[later ^ (2 * half - 1)], other = PARTNERS(all[later], LANES - 1);
            all[later ^ (2 * half - 1)] = EACH(min, one, other);
            all[later] = PARTNERS(EACH(max, one, other), LANES - 1);
        }
        for (int gap = half / 2; gap; gap /= 2)
            for (int later = gap; later < vectors; later = (later + 1) | gap) {
                Numbers one = all[later ^ gap], other = all[later];
                all[later ^ gap] = EACH(min, one, other), all[later] = EACH(max, one, other);
            }
        for (int i = 0; i < vectors; i++) all[i] = NAMED(merged)(all[i], LANES);
    }
}

#undef Numbers
#undef PARTNERS
#undef LANES
#undef TARGET
#undef NAMED
#undef EACH
