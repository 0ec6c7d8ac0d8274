/* Runs the loops of loops.h with the widest vectors that the processor has and the rows fill. */
#include "cells.h"

#include <pthread.h>
#include <string.h>

#ifdef __x86_64__
#include <xmmintrin.h>

static const Kernel *kernel_for(int64_t width) {
    if (width % 16 == 0 && __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")) {
        return &kernel_avx512;
    }
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") ? &kernel_avx2 : &kernel_portable;
}

/* Products of small factors fall into denormal numbers, which are slow. Returns the thread's last setting. */
int flush_denormals(int64_t on) {
    int before = _MM_GET_FLUSH_ZERO_MODE() == _MM_FLUSH_ZERO_ON;
    _MM_SET_FLUSH_ZERO_MODE(on ? _MM_FLUSH_ZERO_ON : _MM_FLUSH_ZERO_OFF);
    return before;
}
#else
static const Kernel *kernel_for(int64_t width) { return &kernel_portable; }

int flush_denormals(int64_t on) { return 0; }
#endif

/* One thread's share of a request. */
typedef struct {
    const Request *whole;
    int64_t number;
    pthread_t id;
} Part;

/* The parts hold about as many cells each. */
static int64_t first_slice(const Request *whole, int64_t part) {
    if (part == whole->threads) return whole->slices;
    int64_t low = 0, high = whole->slices, cells = whole->starts[whole->slices] * part / whole->threads;
    while (low < high) {
        const int64_t middle = (low + high) / 2;
        if (whole->starts[middle] < cells) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    return low;
}

static void *run_part(void *given) {
    const Part *part = given;
    Request own = *part->whole;
    const int64_t first = first_slice(&own, part->number);
    own.slices = first_slice(&own, part->number + 1) - first;
    own.starts += first;
    if (own.slice_rows) own.slice_rows = (float *)own.slice_rows + first * own.width;
    for (int mode = 0; mode < own.others && own.sums[mode]; mode++) {
        own.sums[mode] = (float *)own.sums[mode] + part->number * own.sizes[mode] * own.width;
    }
    const int before = flush_denormals(1);
    kernel_for(own.width)->run(&own);
    flush_denormals(before);
    return NULL;
}

/* Adds up the threads' sums, in a part of each mode's rows. */
static void *add_up_part(void *given) {
    const Part *part = given;
    const Request *whole = part->whole;
    for (int mode = 0; mode < whole->others; mode++) {
        const int64_t floats = whole->sizes[mode] * whole->width, end = floats * (part->number + 1) / whole->threads;
        float *total = whole->sums[mode];
        for (int64_t thread = 1; thread < whole->threads; thread++) {
            const float *own = total + thread * floats;
            for (int64_t at = floats * part->number / whole->threads; at < end; at++) total[at] += own[at];
        }
    }
    return NULL;
}

/* The caller takes the last part, and any for which the system gives no thread. */
static void on_threads(const Request *request, void *(*work)(void *)) {
    Part parts[request->threads];
    int64_t started = 0;
    for (int64_t i = 0; i < request->threads; i++) parts[i] = (Part){.whole = request, .number = i};
    while (started < request->threads - 1 && !pthread_create(&parts[started].id, NULL, work, &parts[started])) started++;
    for (int64_t i = started; i < request->threads; i++) work(&parts[i]);
    for (int64_t i = 0; i < started; i++) pthread_join(parts[i].id, NULL);
}

void run_cells(const Request *request) {
    on_threads(request, run_part);
    if (request->threads > 1 && request->sums[0]) on_threads(request, add_up_part);
}

/* The cells with one of their other modes as the slices, in their order. `places` has where each new slice begins,
 * and is used up. The old slices become the first of the other modes. */
void sort_cells(int64_t slices, const int64_t *starts, int64_t others, const uint32_t *indices, const float *values,
                int64_t by, int64_t *places, uint32_t *new_indices, float *new_values) {
    for (int64_t slice = 0; slice < slices; slice++) {
        for (int64_t at = starts[slice]; at < starts[slice + 1]; at++) {
            const uint32_t *cell = indices + at * others;
            const int64_t place = places[cell[by]]++;
            uint32_t *moved = new_indices + place * others;
            *moved++ = slice;
            for (int64_t mode = 0; mode < others; mode++) {
                if (mode != by) *moved++ = cell[mode];
            }
            new_values[place] = values[at];
        }
    }
}

void pool_rates(const Rates *request) {
    int before = flush_denormals(1);
    kernel_for(16)->rates(request);
    flush_denormals(before);
}

/* In place: sums the neighbours in a slice that have the same row. */
void sum_neighbours(int64_t slices, int64_t *starts, uint32_t *rows, float *values) {
    int64_t kept = 0;
    for (int64_t slice = 0, at = 0; slice < slices; starts[++slice] = kept) {
        int64_t last = -1;
        float sum = 0;
        for (; at < starts[slice + 1]; at++) {
            const int is_new = rows[at] != last;
            kept += is_new;
            rows[kept - 1] = last = rows[at];
            values[kept - 1] = sum = values[at] + sum * !is_new;
        }
    }
}

/* Copies runs of entries, of `width` bytes each, end to end. It skips those whose first is negative. */
void copy_runs(int64_t runs, const int64_t *firsts, const int64_t *lengths, int64_t width, const char *from, char *to) {
    for (int64_t run = 0; run < runs; to += lengths[run++] * width) {
        if (firsts[run] >= 0) memcpy(to, from + firsts[run] * width, lengths[run] * width);
    }
}
