/* Adds rows to the tables of their sums by day, hour and label. Mirrored in sums/tally.py. */
#pragma once

#include "common.h"

enum { HOUR_BITS = 5 /* of a stamp, below its day */ };

/* A stride is 0 for an axis that the table lacks. */
typedef struct {
    void *cells;
    uint8_t *low_bytes; /* Of counts, which carry into `cells`. They are small enough to stay in the cache. */
    int64_t day_stride, hour_stride, strides[MAX_MODES];
} SumsTable;

typedef struct {
    int64_t count, has_floats; /* The cells are double, or else uint32_t. */
    const uint32_t *stamps;    /* by the dated column's code */
    const SumsTable *tables;
} Sums;

/* A strip of rows. Its `values` are read only for cells of floats. */
typedef struct {
    uint32_t stamps[STRIP + 16 /* for a vector beyond the last */], rows[MAX_MODES][STRIP];
    double values[STRIP];
} SumsStrip;

INLINE void add_to_sums(const Sums *sums, const SumsStrip *strip, int modes, int count) {
    for (const SumsTable *table = sums->tables; table < sums->tables + sums->count; table++) {
        uint32_t cells[STRIP], by_day = table->day_stride, by_hour = table->hour_stride;
        for (int i = 0; i < count; i++)
            cells[i] = (strip->stamps[i] >> HOUR_BITS) * by_day + strip->stamps[i] % (1 << HOUR_BITS) * by_hour;
        for (int mode = 0; mode < modes; mode++) {
            uint32_t stride = table->strides[mode];
            if (stride)
                for (int i = 0; i < count; i++) cells[i] += strip->rows[mode][i] * stride;
        }
        double *restrict floats = table->cells;
        uint32_t *restrict counts = table->cells;
        uint8_t *restrict low_bytes = table->low_bytes;
        if (sums->has_floats)
            for (int i = 0; i < count; i++) floats[cells[i]] += strip->values[i];
        else
            UNROLLED for (int i = 0; i < count; i++)
                if (__builtin_expect(!++low_bytes[cells[i]], 0)) counts[cells[i]] += 256;
    }
}
