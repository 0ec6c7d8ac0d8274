/* The library's entry points. */
#include "poisson.h"

#ifdef __x86_64__
#include <xmmintrin.h>

/* Subnormal numbers are slow, and products of small entries would make many. */
static unsigned flush_subnormals(void) {
    unsigned flags = _mm_getcsr();
    _mm_setcsr(flags | 0x8040);
    return flags;
}
static void restore_flags(unsigned flags) { _mm_setcsr(flags); }
#else
static unsigned flush_subnormals(void) { return 0; }
static void restore_flags(unsigned flags) { (void)flags; }
#endif

int64_t poisson_most_lanes(void) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512vl"))
        return 16;
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) return 8;
#endif
    return 4;
}

static const struct kernel *kernel_for(int64_t lanes) {
#ifdef __x86_64__
    if (lanes == 16) return &kernel_avx512;
    if (lanes == 8) return &kernel_avx2;
#endif
    return &kernel_portable;
}

/* Visits whole slices, from the cursor on, until they hold `entries` nonzeros. Returns how many they held. */
int64_t poisson_advance(struct state *s, int64_t entries) {
    if (!s->starts[s->slices]) return 0;
    const struct kernel *kernel = kernel_for(s->lanes);
    unsigned flags = flush_subnormals();
    int64_t done = 0;
    while (done < entries) {
        if (s->cursor >= s->slices) s->cursor = 0;
        done += s->starts[s->cursor + 1] - s->starts[s->cursor];
        do kernel->visit(s, s->cursor++); /* Empty slices go along, so that a pass reaches the last ones. */
        while (s->cursor < s->slices && s->starts[s->cursor + 1] == s->starts[s->cursor]);
        if (s->counts && s->in_batch >= s->batch) kernel->end_batch(s);
    }
    restore_flags(flags);
    return done;
}

void poisson_end_batch(struct state *s) {
    unsigned flags = flush_subnormals();
    kernel_for(s->lanes)->end_batch(s);
    restore_flags(flags);
}

double poisson_likelihood(struct state *s, double guard) {
    const struct kernel *kernel = kernel_for(s->lanes);
    unsigned flags = flush_subnormals();
    double likelihood = 0;
    for (int64_t slice = 0; slice < s->slices; slice++) likelihood += kernel->likelihood(s, slice, guard);
    restore_flags(flags);
    return likelihood;
}

void poisson_gauge(struct state *s, int64_t slices, double *losses) {
    const struct kernel *kernel = kernel_for(s->lanes);
    unsigned flags = flush_subnormals();
    for (int64_t slice = 0; slice < slices; slice++) losses[slice] = kernel->gauge(s, slice);
    restore_flags(flags);
}

/* For each pair, the sum of -x log(x) over its two rows of `columns` added together. */
void poisson_entropies(const float *columns, int64_t length, const int64_t *first, const int64_t *second,
                       int64_t pairs, double *entropies) {
    const struct kernel *kernel = kernel_for(poisson_most_lanes());
    unsigned flags = flush_subnormals();
    for (int64_t i = 0; i < pairs; i++)
        entropies[i] = kernel->entropy(columns + first[i] * length, columns + second[i] * length, length);
    restore_flags(flags);
}

/* NumPy is several times slower at this when rows are short. */
void poisson_column_sums(const float *restrict rows, int64_t count, int64_t rank, double *restrict sums) {
    for (int64_t row = 0; row < count; row++)
        for (int64_t r = 0; r < rank; r++) sums[r] += rows[row * rank + r];
}
