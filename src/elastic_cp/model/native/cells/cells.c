/* Runs the loops of loops.h with the widest vectors that the processor has and the rows fill. */
#include "cells.h"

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
