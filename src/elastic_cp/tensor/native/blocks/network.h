/* Batcher's bitonic sort of 32-bit numbers, which wide.c includes once for each width of vector.
 *
 * The numbers form a table with a vector for each row, and are sorted down its columns, one column after another. So
 * most comparisons are of two whole rows, and need no shuffle. The table is transposed only as it is written. It has
 * 1 or 3 times a power of two rows, since three numbers are as easily sorted as merged. */

typedef uint32_t __attribute__((vector_size(4 * LANES), may_alias)) NAMED(Numbers);
typedef uint32_t __attribute__((vector_size(4 * LANES), aligned(4), may_alias)) NAMED(Unaligned);
#define Numbers NAMED(Numbers)
#define Unaligned NAMED(Unaligned)
#define PLACES (*(const Unaligned *)LANE_NUMBERS)
#define WHOLLY _Pragma("GCC unroll 32")

TARGET INLINE void NAMED(order)(Numbers *first, Numbers *second) {
    Numbers least = EACH(min, *first, *second);
    *second = EACH(max, *first, *second), *first = least;
}

/* The lanes whose places have the bit come from `set`. */
TARGET INLINE Numbers NAMED(mixed)(Numbers clear, Numbers set, uint32_t bit) {
    return __builtin_shuffle(clear, set, PLACES + (PLACES & bit) / bit * LANES);
}

/* Sorts each run of so many rows, in which each column rises and then falls. */
TARGET INLINE void NAMED(merge_rows)(Numbers *rows, int count, int run) {
    WHOLLY for (int level = 1; level <= __builtin_ctz(run); level++)
        WHOLLY for (int i = 0, gap = run >> level; i < count / 2; i++)
            NAMED(order)(&rows[i + i / gap * gap], &rows[i + i / gap * gap + gap]);
    if (run % 3) return;
    WHOLLY for (int i = 0; i < count; i += 3)
        NAMED(order)(&rows[i], &rows[i + 2]), NAMED(order)(&rows[i], &rows[i + 1]), NAMED(order)(&rows[i + 1], &rows[i + 2]);
}

TARGET INLINE void NAMED(sort_columns)(Numbers *rows, int count) {
    NAMED(merge_rows)(rows, count, count >> __builtin_ctz(count));
    WHOLLY for (int level = __builtin_ctz(count); level > 0; level--) {
        int half = count >> level;
        WHOLLY for (int i = 0; i < count / 2; i++)
            NAMED(order)(&rows[i + i / half * half], &rows[(i / half * 2 + 2) * half - 1 - i % half]);
        NAMED(merge_rows)(rows, count, half);
    }
}

/* Merges each sorted run of so many columns with its neighbour. */
TARGET INLINE void NAMED(merge_columns)(Numbers *rows, int count, uint32_t half) {
    WHOLLY for (int i = 0; i < (count + 1) / 2; i++) {
        Numbers least = rows[i], greatest = __builtin_shuffle(rows[count - 1 - i], PLACES ^ (2 * half - 1));
        NAMED(order)(&least, &greatest);
        rows[count - 1 - i] = __builtin_shuffle(NAMED(mixed)(greatest, least, half), PLACES ^ (2 * half - 1));
        rows[i] = NAMED(mixed)(least, greatest, half);
    }
    WHOLLY for (int i = 0; i < count; i++) {
        WHOLLY for (int level = 1; level <= __builtin_ctz(half); level++) {
            Numbers other = __builtin_shuffle(rows[i], PLACES ^ half >> level);
            rows[i] = NAMED(mixed)(EACH(min, rows[i], other), EACH(max, rows[i], other), half >> level);
        }
    }
    NAMED(merge_rows)(rows, count, count);
}

/* Four rows at a time. What the last four lack is written first, and then written over. */
TARGET INLINE void NAMED(write_columns)(const Numbers *rows, int count, uint32_t *sorted) {
    const Numbers by_ones = (PLACES & ~3u) + (PLACES & 2) / 2 + (PLACES & 1) * LANES;
    const Numbers by_twos = (PLACES & ~2u) + (PLACES & 2) / 2 * LANES;
    WHOLLY for (int first = (count - 1) & -4; first >= 0; first -= 4) {
        Numbers some[4], pairs[4], fours[4];
        WHOLLY for (int i = 0; i < 4; i++) some[i] = rows[smaller(first + i, count - 1)];
        WHOLLY for (uint32_t i = 0; i < 4; i++) pairs[i] = __builtin_shuffle(some[i & 2], some[i | 1], by_ones + i % 2 * 2);
        WHOLLY for (uint32_t i = 0; i < 4; i++) fours[i] = __builtin_shuffle(pairs[i / 2], pairs[i / 2 + 2], by_twos + i % 2 * 2);
        WHOLLY for (int column = 0; column < LANES; column++) {
            Numbers own = fours[column % 4];
            __m128i four = column < 4 ? FOUR(own, 0) : column < 8 ? FOUR(own, 1) : column < 12 ? FOUR(own, 2) : FOUR(own, 3);
            _mm_storeu_si128((void *)(sorted + column * count + first), four);
        }
    }
}

/* More than half of the table is filled, unless it has one row. */
TARGET INLINE void NAMED(sort_table)(const uint32_t *numbers, int count, uint32_t *sorted, const int row_count) {
    Numbers rows[MOST_ROWS];
    WHOLLY for (int i = 0; i < row_count; i++) {
        rows[i] = ((const Unaligned *)numbers)[i];
        if (i >= row_count / 2) rows[i] |= (Numbers)(PLACES + (uint32_t)i * LANES >= (uint32_t)count);
    }
    NAMED(sort_columns)(rows, row_count);
    WHOLLY for (int level = 0; level < __builtin_ctz(LANES); level++) NAMED(merge_columns)(rows, row_count, 1 << level);
    if (row_count == 1)
        *(Unaligned *)sorted = rows[0];
    else
        NAMED(write_columns)(rows, row_count, sorted);
}

/* Sorts a vector's numbers that rise and then fall. */
TARGET INLINE Numbers NAMED(merged)(Numbers some) {
    WHOLLY for (uint32_t gap = LANES / 2; gap; gap /= 2) {
        Numbers other = __builtin_shuffle(some, PLACES ^ gap);
        some = NAMED(mixed)(EACH(min, some, other), EACH(max, some, other), gap);
    }
    return some;
}

TARGET static void NAMED(sort)(const uint32_t *numbers, int count, uint32_t *sorted);

/* Sorts two parts of a list that no table holds, and merges them. The first has a power of two vectors. */
TARGET __attribute__((noinline)) static void NAMED(sort_long)(const uint32_t *numbers, int count, uint32_t *sorted) {
    int vectors = (count + LANES - 1) / LANES, half = 1 << (bits_for(vectors - 1) - 1);
    Numbers all[(WIDE_SORTED + WIDE_SORT_SPARE) / LANES];
    NAMED(sort)(numbers, half * LANES, (uint32_t *)all);
    NAMED(sort)(numbers + half * LANES, count - half * LANES, (uint32_t *)(all + half));
    for (int i = half; i < vectors; i++) {
        Numbers late = __builtin_shuffle(all[i], PLACES ^ (LANES - 1));
        NAMED(order)(&all[2 * half - 1 - i], &late), all[i] = late;
    }
    for (int gap = half / 2; gap; gap /= 2)
        for (int i = gap; i < vectors; i = (i + 1) | gap) NAMED(order)(&all[i - gap], &all[i]);
    for (int i = 0; i < vectors; i++) ((Unaligned *)sorted)[i] = NAMED(merged)(all[i]);
}

TARGET static void NAMED(sort)(const uint32_t *numbers, int count, uint32_t *sorted) {
    switch ((count + LANES - 1) / LANES) {
        case 0: return;
        case 1: return NAMED(sort_table)(numbers, count, sorted, 1);
        case 2: return NAMED(sort_table)(numbers, count, sorted, 2);
        case 3: return NAMED(sort_table)(numbers, count, sorted, 3);
        case 4: return NAMED(sort_table)(numbers, count, sorted, 4);
        case 5 ... 6: return NAMED(sort_table)(numbers, count, sorted, 6);
        case 7 ... 8: return NAMED(sort_table)(numbers, count, sorted, 8);
        case 9 ... 12: return NAMED(sort_table)(numbers, count, sorted, 12);
        case 13 ... 16: return NAMED(sort_table)(numbers, count, sorted, 16);
        case 17 ... 24: return NAMED(sort_table)(numbers, count, sorted, 24);
        case 25 ... MOST_ROWS: return NAMED(sort_table)(numbers, count, sorted, MOST_ROWS);
    }
    NAMED(sort_long)(numbers, count, sorted);
}

#undef WHOLLY
#undef PLACES
#undef Unaligned
#undef Numbers
#undef LANES
#undef TARGET
#undef NAMED
#undef EACH
#undef FOUR
