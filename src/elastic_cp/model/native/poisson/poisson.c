/* The library's entry points. */
#include <stddef.h>

#include "poisson.h"

enum { RUN_ENTRIES = 2048 };
enum { ENTRIES_A_TABLED_ROW = 8 }; /* With fewer, packing the tables would cost what they save. */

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

static void move_counts(const struct state *s, float *restrict from, float *restrict to) {
    for (int64_t i = 0, size = s->first_row[s->modes] * s->width; i < size; i++) {
        to[i] += from[i];
        from[i] = 0;
    }
}

void spill(struct state *s) {
    if (s->is_tabled) kernel_for(s->lanes)->spread_joint_counts(s);
    move_counts(s, s->counts, s->spilled);
    s->unspilled = 0;
}

/* Makes `counts` whole. */
void poisson_unspill(struct state *s) {
    if (s->in_batch > s->unspilled) move_counts(s, s->spilled, s->counts);
}

static struct sweep over_slices(const struct state *s, work *work, const void *details, int64_t first, int64_t end) {
    const int64_t entries = s->starts[end] - s->starts[first];
    const int64_t run = 1 + RUN_ENTRIES * (end - first) / (entries + 1);
    return (struct sweep){work, details, first, end, run, entries * s->width, NULL};
}

/* The end of the fewest slices from the cursor that hold `entries` nonzeros, or of all of them.
 * Empty slices go along, so that a pass reaches the last ones. */
static int64_t end_of_run(const struct state *s, int64_t entries) {
    int64_t end = s->cursor + 1, most = s->slices;
    while (end < most) {
        int64_t middle = (end + most) / 2;
        if (s->starts[middle] - s->starts[s->cursor] < entries) end = middle + 1;
        else most = middle;
    }
    while (end < s->slices && s->starts[end + 1] == s->starts[end]) end++;
    return end;
}

/* Visits whole slices, from the cursor on, until they hold `entries` nonzeros. Returns how many they held. */
int64_t poisson_advance(struct state *s, int64_t entries) {
    if (!s->starts[s->slices]) return 0;
    const struct kernel *kernel = kernel_for(s->lanes);
    double sums[MOST_WIDTH];
    work *visit = s->guard ? kernel->refit_and_score : kernel->visit;
    int64_t done = 0;
    while (done < entries) {
        if (s->cursor >= s->slices) s->cursor = 0;
        int64_t wanted = entries - done;
        if (s->counts) wanted = smaller(wanted, smaller(s->batch - s->in_batch, room_in_counts(s) + 1));
        struct sweep sweep = over_slices(s, visit, NULL, s->cursor, end_of_run(s, wanted));
        sweep.at_end = kernel->hand_in;
        const int64_t held = s->starts[sweep.end] - s->starts[s->cursor];
        s->is_tabled = s->tables && s->counts && held >= ENTRIES_A_TABLED_ROW * (s->joint_rows + rows_of(s, s->outer));
        if (s->is_tabled && !s->is_packed) kernel->pack_tables(s);
        s->decoded_first = s->decoded_end = 0;
        const int copied = share_out(s, &sweep, sums);
        if (s->is_tabled) kernel->spread_joint_counts(s);
        s->is_tabled = 0;
        s->cursor = sweep.end;
        done += held;
        s->likelihood += sums[0];
        if (!s->counts) continue;
        s->in_batch += held;
        if (copied) s->unspilled += held;
        if (s->in_batch >= s->batch) kernel->end_batch(s);
        else if (room_in_counts(s) < 0) spill(s);
    }
    return done;
}

void poisson_end_batch(struct state *s) { kernel_for(s->lanes)->end_batch(s); }

double poisson_likelihood(struct state *s, double guard) {
    double sums[MOST_WIDTH];
    const struct sweep sweep = over_slices(s, kernel_for(s->lanes)->likelihood, &guard, 0, s->slices);
    share_out(s, &sweep, sums);
    return sums[0];
}

void poisson_progress_estimate(struct state *s, int64_t slices, double *losses) {
    double sums[MOST_WIDTH];
    const struct sweep sweep = over_slices(s, kernel_for(s->lanes)->progress_estimate, &losses, 0, slices);
    share_out(s, &sweep, sums);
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
