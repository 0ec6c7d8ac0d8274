/* How several threads add to the same counts, built once for each instruction set.
 *
 * The rows are dealt into stripes, each with a lock. A thread queues its additions by stripe, and takes the
 * lock once for a full queue. For the rows of a small mode all threads would still wait in line, so each
 * counts those apart. */
#include <sched.h>
#include <string.h>

#include "poisson.h"
#include "vector.h"

enum { APART_ENTRIES = 1 << 18 }; /* With many more, float32 would stop adding small terms. */
enum { MOST_SPINS = 2000 }; /* After so many looks at a lock, its holder has probably lost its core. */

static TARGET void empty_queue(struct state *s, int64_t stripe) {
    struct tally *t = s->tally;
    const int64_t n = s->width / LANES;
    const vector *parts = (const vector *)t->parts + stripe * QUEUED * n;
    int *lock = &t->locks[stripe].taken;
    for (int spins = 0; __atomic_exchange_n(lock, 1, __ATOMIC_ACQUIRE);)
        while (__atomic_load_n(lock, __ATOMIC_RELAXED))
            if (++spins > MOST_SPINS) sched_yield();
    for (int64_t i = 0; i < t->lengths[stripe]; i++, parts += n) {
        vector *row = (vector *)s->counts + t->rows[stripe][i] * n;
        for (int64_t v = 0; v < n; v++) row[v] += parts[v];
    }
    __atomic_store_n(lock, 0, __ATOMIC_RELEASE);
    t->lengths[stripe] = 0;
}

INLINE void queue(struct state *s, int64_t row, const vector *part, int64_t n) {
    struct tally *t = s->tally;
    const int64_t stripe = row & (STRIPES - 1), place = t->lengths[stripe]++;
    t->rows[stripe][place] = row;
    EACH(v) ((vector *)t->parts)[(stripe * QUEUED + place) * n + v] = part[v];
    if (place + 1 == QUEUED) empty_queue(s, stripe);
}

/* Moves all that a thread holds to the common counts. */
static TARGET void hand_in(struct state *s) {
    if (!s->tally || !s->unspilled) return;
    const int64_t n = s->width / LANES;
    const vector *apart = (const vector *)s->tally->apart;
    for (int m = 0; m < s->modes; m++)
        for (int64_t row = s->first_row[m]; !s->large[m] && row < s->first_row[m + 1]; row++, apart += n)
            queue(s, row, apart, n);
    memset(s->tally->apart, 0, s->small_rows * s->width * sizeof(float));
    for (int64_t stripe = 0; stripe < STRIPES; stripe++) empty_queue(s, stripe);
    s->unspilled = 0;
}
