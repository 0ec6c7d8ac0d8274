/* The robust fit of one class's dispersion, 1 + excess * shape. variation.py explains it. */
#include <math.h>
#include <stdint.h>

enum { MOST_ROUNDS = 12 };

/* A mean square above `most` times its dispersion is an outlier. `found` has the first excess, and gets the last,
 * its misfit, and the freedom of the squares that were kept. */
void dispersion_fit(const double *squares, const double *freedom, const double *most, const double *shapes,
                    int64_t count, double *found) {
    double excess = found[0], last = excess, misfit = 0, kept = 0;
    for (int round = 0; round < MOST_ROUNDS; round++) {
        double gap = 0, weight = 1e-30;
        for (int64_t i = 0; i < count; i++) {
            const double dispersion = 1 + excess * shapes[i], is_kept = squares[i] <= most[i] * dispersion;
            const double own = is_kept * freedom[i] * shapes[i] / (dispersion * dispersion);
            gap += own * (squares[i] - 1), weight += own * shapes[i];
        }
        last = excess, excess = gap < 0 ? 0 : gap / weight;
        if (fabs(excess - last) <= 1e-6 * excess) break;
    }
    for (int64_t i = 0; i < count; i++) {
        const double dispersion = 1 + excess * shapes[i], ratio = squares[i] / dispersion;
        misfit += ((ratio < most[i] ? ratio : most[i]) + log(dispersion)) * freedom[i];
        kept += (squares[i] <= most[i] * (1 + last * shapes[i])) * freedom[i];
    }
    found[0] = excess, found[1] = misfit, found[2] = kept;
}
