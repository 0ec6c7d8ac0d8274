/* The expectation step of EM for the Poisson loss, in float64. It shares nothing with the product's kernel. */
#include <stdint.h>

/* Adds each nonzero's value to `counts`, split among the components as `rows` expects.
   Both hold the rows of all modes, and `places` has a nonzero's row in each mode. */
void split(int64_t nonzeros, const int32_t *places, const double *values, const double *restrict rows,
           double *restrict counts) {
    for (int64_t n = 0; n < nonzeros; n++, places += MODES) {
        double parts[RANK], model = 1e-300;
        for (int r = 0; r < RANK; r++) {
            double part = 1;
            for (int m = 0; m < MODES; m++) part *= rows[(int64_t)places[m] * RANK + r];
            model += parts[r] = part;
        }
        double scale = values[n] / model;
        for (int m = 0; m < MODES; m++) {
            double *row = counts + (int64_t)places[m] * RANK;
            for (int r = 0; r < RANK; r++) row[r] += scale * parts[r];
        }
    }
}
