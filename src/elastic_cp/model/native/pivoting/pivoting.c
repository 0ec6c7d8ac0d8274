/* Non-negative least squares for many rows with one Gram matrix. See solvers/ill_conditioning.py. */
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { MOST_RANK = 256, PIVOTS = 4 };

typedef struct {
    int64_t rank;
    const double *gram, *penalties, *targets; /* The penalties are added to the diagonal. */
    double *scratch;
} System;

static void subtract(double *restrict from, double times, const double *restrict row, int64_t length) {
    for (int64_t i = 0; i < length; i++) from[i] -= times * row[i];
}

/* Solves for the free entries, with the others at zero. The matrix is positive definite, so elimination
 * needs only its upper half, and no exchange of rows. The targets are its last column. */
static void solve(const System *s, const bool *is_free, double *x) {
    int64_t places[MOST_RANK], n = 0;
    for (int64_t r = 0; r < s->rank; r++) {
        x[r] = 0;
        if (is_free[r]) places[n++] = r;
    }
    double(*a)[n + 1] = (void *)s->scratch;
    for (int64_t i = 0; i < n; i++) {
        for (int64_t j = i; j < n; j++) a[i][j] = s->gram[places[i] * s->rank + places[j]];
        a[i][i] += s->penalties[places[i]];
        a[i][n] = s->targets[places[i]];
    }
    for (int64_t k = 0; k < n; k++) {
        for (int64_t i = k + 1; i < n; i++) subtract(a[i] + i, a[k][i] / a[k][k], a[k] + i, n + 1 - i);
    }
    for (int64_t k = n - 1; k >= 0; k--) {
        double entry = x[places[k]] = a[k][n] / a[k][k];
        for (int64_t i = 0; i < k; i++) a[i][n] -= a[i][k] * entry;
    }
}

static void take_off(const System *s, int64_t r, double amount, double *left) {
    if (amount == 0) return;
    subtract(left, amount, s->gram + r * s->rank, s->rank);
    left[r] -= amount * s->penalties[r];
}

/* Writes what x leaves of the targets, and returns its cost. */
static double measure(const System *s, const double *x, double *left) {
    double cost = 0;
    memcpy(left, s->targets, s->rank * sizeof *left);
    for (int64_t r = 0; r < s->rank; r++) take_off(s, r, x[r], left);
    for (int64_t r = 0; r < s->rank; r++) cost -= x[r] * (left[r] + s->targets[r]);
    return cost;
}

/* Holds negative entries at zero and solves for the others, as in Kim and Park's block principal pivoting
 * (2011), but for a few rounds only. */
static double pivot(const System *s, double *x) {
    double left[MOST_RANK];
    bool is_free[MOST_RANK], has_changed = true;
    for (int64_t r = 0; r < s->rank; r++) is_free[r] = x[r] > 0;
    for (int round = 0; round < PIVOTS && has_changed; round++) {
        solve(s, is_free, x);
        measure(s, x, left);
        has_changed = false;
        for (int64_t r = 0; r < s->rank; r++) {
            bool will_be_free = (is_free[r] ? x[r] : left[r]) > 0;
            has_changed |= will_be_free != is_free[r];
            is_free[r] = will_be_free;
        }
    }
    for (int64_t r = 0; r < s->rank; r++) x[r] = x[r] < 0 ? 0 : x[r];
    return measure(s, x, left);
}

/* One round of coordinate descent. */
static double descend(const System *s, double *x) {
    double left[MOST_RANK];
    measure(s, x, left);
    for (int64_t r = 0; r < s->rank; r++) {
        double move = left[r] / (s->gram[r * s->rank + r] + s->penalties[r]);
        if (move < -x[r]) move = -x[r];
        x[r] += move;
        take_off(s, r, move, left);
    }
    return measure(s, x, left);
}

/* `found` holds solutions of any sign. Each is pivoted, or replaced by a descent from `rows` if that costs
 * less. `rows` is overwritten, and `scratch` has room for rank * (rank + 1) numbers. */
void make_nonnegative(int64_t count, int64_t rank, const double *gram, const double *penalties,
                      const double *targets, double *rows, double *found, double *scratch) {
    for (int64_t at = 0; at < count * rank; at += rank) {
        const System s = {rank, gram, penalties + at, targets + at, scratch};
        if (!(pivot(&s, found + at) <= descend(&s, rows + at))) memcpy(found + at, rows + at, rank * sizeof *rows);
    }
}
