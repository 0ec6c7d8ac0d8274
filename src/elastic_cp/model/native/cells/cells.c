/* Runs the loops of loops.h with the widest vectors that the processor has and the rows fill. */
#include "cells.h"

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

void run_cells(const Request *request) {
    int before = flush_denormals(1);
    kernel_for(request->width)->run(request);
    flush_denormals(before);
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
