/* Alternating least squares for each component's heirs; search/removal_costs.py says what for.
 * The systems are so small that a library's solver spends most of its time in being called. */
#include <stdint.h>

enum { MEMBERS = 8, MOST_MODES = 8 };

/* A number for each member or each heir, and then zeros. */
typedef double Row __attribute__((vector_size(8 * MEMBERS), aligned(8)));

/* Of each heir's new column: with the members' old columns, and with the heirs' new ones. */
typedef struct {
    Row across[MEMBERS];
    Row among[MEMBERS];
} Products;

static void measure(Products *products, int64_t heirs, const Row *old, const Row *mixture) {
    for (int heir = 0; heir < heirs; heir++) {
        Row across = {0};
        for (int member = 0; member <= heirs; member++) {
            across += mixture[heir][member] * old[member];
        }
        products->across[heir] = across;
        products->among[heir] = (Row){0};
        for (int other = 0; other <= heir; other++) {
            double sum = 0;
            for (int member = 0; member < MEMBERS; member++) {
                sum += across[member] * mixture[other][member];
            }
            products->among[heir][other] = products->among[other][heir] = sum;
        }
    }
}

/* Over all the modes but `skipped`. */
static void multiply(Products *result, const Products *by_mode, int64_t modes, int64_t heirs, int skipped) {
    for (int heir = 0; heir < heirs; heir++) {
        result->across[heir] = result->among[heir] = (Row){0} + 1;
        for (int mode = 0; mode < modes; mode++) {
            if (mode != skipped) {
                result->across[heir] *= by_mode[mode].across[heir];
                result->among[heir] *= by_mode[mode].among[heir];
            }
        }
    }
}

/* A damped Newton step, which overwrites `system`. That is positive definite, and so needs no pivoting. */
static void step(Row *mixture, Products *system, int64_t heirs, double damping) {
    Row *rest = system->across, *hessian = system->among;
    for (int heir = 0; heir < heirs; heir++) {
        for (int other = 0; other < heirs; other++) {
            rest[heir] -= hessian[heir][other] * mixture[other];
        }
        hessian[heir][heir] += damping * hessian[heir][heir] + 1e-300;
    }
    for (int heir = 0; heir < heirs; heir++) {
        for (int later = heir + 1; later < heirs; later++) {
            double part = hessian[later][heir] / hessian[heir][heir];
            hessian[later] -= part * hessian[heir];
            rest[later] -= part * rest[heir];
        }
    }
    for (int heir = heirs - 1; heir >= 0; heir--) {
        for (int later = heir + 1; later < heirs; later++) {
            rest[heir] -= hessian[heir][later] * rest[later];
        }
        rest[heir] /= hessian[heir][heir];
        mixture[heir] += rest[heir];
    }
}

/* `old` and `mixtures` have MEMBERS rows for each mode and component: the members' Gram matrix, and the heirs'
 * columns. `kept` gets the squares of the members' model, less those of its change. */
void fit_heirs(int64_t modes, int64_t components, int64_t heirs, double damping, int64_t most_sweeps,
               double tolerance, const Row *old, Row *mixtures, double *kept) {
    for (int64_t component = 0; component < components; component++) {
        Products by_mode[MOST_MODES], joint;
        for (int mode = 1; mode < modes; mode++) {
            int64_t at = (mode * components + component) * MEMBERS;
            measure(by_mode + mode, heirs, old + at, mixtures + at);
        }
        for (int sweep = 0; sweep < most_sweeps; sweep++) {
            for (int mode = 0; mode < modes; mode++) {
                int64_t at = (mode * components + component) * MEMBERS;
                multiply(&joint, by_mode, modes, heirs, mode);
                step(mixtures + at, &joint, heirs, damping);
                measure(by_mode + mode, heirs, old + at, mixtures + at);
            }
            multiply(&joint, by_mode, modes, heirs, -1);
            double sum = 0;
            for (int heir = 0; heir < heirs; heir++) {
                for (int member = 0; member < MEMBERS; member++) {
                    sum += 2 * joint.across[heir][member] - joint.among[heir][member];
                }
            }
            int is_settled = sweep > 0 && sum - kept[component] <= tolerance;
            kept[component] = sum;
            if (is_settled) {
                break;
            }
        }
    }
}
