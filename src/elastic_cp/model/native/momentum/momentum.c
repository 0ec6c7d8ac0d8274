/* Carries positive rows on by their entries' ratios, in one sweep. NumPy takes ten, and two of them call pow(). */
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define WIDE __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define WIDE
#endif
#define INLINE static inline __attribute__((always_inline))

INLINE int32_t bits_of(float x) {
    int32_t bits;
    memcpy(&bits, &x, sizeof bits);
    return bits;
}

INLINE float float_of(int32_t bits) {
    float x;
    memcpy(&x, &bits, sizeof x);
    return x;
}

/* Base 2, of a ratio that is held between two positive bounds. It is exactly 0 at 1, and precise near there. */
INLINE float log_growth(float now, float before, float least, float most) {
    int32_t bits = bits_of(now / (before + 1e-30f)); /* Positive floats are ordered as their bits are. */
    bits = bits < bits_of(least) ? bits_of(least) : bits;
    bits = bits > bits_of(most) ? bits_of(most) : bits;
    const int32_t exponent = (bits - bits_of(0.70710678f)) >> 23;
    const float mantissa = float_of(bits - exponent * (1 << 23)), s = (mantissa - 1) / (mantissa + 1), t = s * s;
    return exponent + s * (2.88539008f + t * (0.96179669f + t * (0.57707802f + t * (0.41219858f + t * 0.32059890f))));
}

/* For powers within 100 of 0. */
INLINE float two_to(float power) {
    const int32_t whole = (int32_t)(power + 128.5f) - 128;
    const float x = power - whole;
    const float high = 0.0096181291f + x * (0.0013333558f + x * (0.00015403530f + x * 0.000015252734f));
    return (1 + x * (0.69314718f + x * (0.24022651f + x * (0.055504109f + x * high)))) * float_of((whole + 127) << 23);
}

/* out = rows * (rows / before)^part * (rows / started)^onward. `terms` has those two, and the ratios' bounds. */
WIDE void momentum_carry(float *restrict out, const float *rows, const float *before, const float *started,
                         int64_t count, const float *terms) {
    const float part = terms[0], onward = terms[1], least = terms[2], most = terms[3];
    for (int64_t i = 0; i < count; i++)
        out[i] = rows[i] * two_to(part * log_growth(rows[i], before[i], least, most) +
                                  onward * log_growth(rows[i], started[i], least, most));
}
