/* Shares a sweep among threads, which live only as long as it does. */
#include <pthread.h>
#include <string.h>

#include "poisson.h"

#ifdef __x86_64__
#include <xmmintrin.h>

/* Subnormal numbers are slow, and products of small entries would make many. */
unsigned flush_subnormals(void) {
    unsigned flags = _mm_getcsr();
    _mm_setcsr(flags | 0x8040);
    return flags;
}
void restore_flags(unsigned flags) { _mm_setcsr(flags); }
#else
unsigned flush_subnormals(void) { return 0; }
void restore_flags(unsigned flags) { (void)flags; }
#endif

struct thread {
    struct state state; /* A copy, with scratch space of its own. */
    const struct sweep *sweep;
    struct tally tally;
    int64_t *next;
    double sums[MOST_WIDTH];
    pthread_t id;
};

/* Whoever is free takes the next run, so a thread that the system holds up delays nobody by much. */
static void take_runs(struct state *s, const struct sweep *sweep, int64_t *next, double *sums) {
    unsigned flags = flush_subnormals();
    for (int64_t first; (first = __atomic_fetch_add(next, sweep->run, __ATOMIC_RELAXED)) < sweep->end;)
        sweep->work(s, sweep->details, first, smaller(first + sweep->run, sweep->end), sums);
    if (sweep->at_end) sweep->at_end(s);
    restore_flags(flags);
}

static void *run_thread(void *given) {
    struct thread *t = given;
    take_runs(&t->state, t->sweep, t->next, t->sums);
    return NULL;
}

int share_out(struct state *s, const struct sweep *sweep, double *sums) {
    const int64_t count = smaller(smaller(s->threads, MOST_THREADS), sweep->floats / THREAD_FLOATS);
    int64_t next = sweep->first, started = 1;
    memset(sums, 0, s->width * sizeof(double));
    if (count < 2) {
        take_runs(s, sweep, &next, sums);
        return 0;
    }
    struct thread threads[count];
    struct lock locks[STRIPES] = {{0}};
    for (int64_t i = 0; i < count; i++) {
        struct state *own = &threads[i].state;
        threads[i] = (struct thread){.state = *s, .sweep = sweep, .next = &next};
        if (!s->products) continue;
        own->products += i * s->buffered * s->width;
        own->amounts += i * (s->buffered + s->lanes);
        own->ratios += i * (s->buffered + s->lanes);
        own->tally = &threads[i].tally;
        own->tally->locks = locks;
        own->tally->parts = s->tally_floats + i * (STRIPES * QUEUED + s->small_rows) * s->width;
        own->tally->apart = own->tally->parts + STRIPES * QUEUED * s->width;
        own->unspilled = 0;
    }
    while (started < count && !pthread_create(&threads[started].id, NULL, run_thread, &threads[started])) started++;
    run_thread(threads);
    for (int64_t i = 0; i < started; i++) {
        if (i) pthread_join(threads[i].id, NULL);
        for (int64_t r = 0; r < s->width; r++) sums[r] += threads[i].sums[r];
    }
    return 1;
}
