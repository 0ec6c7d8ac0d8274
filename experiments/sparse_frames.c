/* Float columns of sparse rows as zstd frames (RFC 8878), without a search for matches.
 *
 * A run of zeros is one zero byte and a match at distance 1. Literals are stored as they are, and lengths in
 * the format's predefined codes. Not in the product: see journal/the-end-of-a-fit.md. sparse_frames.py times it. */
#include <stdint.h>
#include <string.h>

typedef struct {
    uint16_t next[64];
    int32_t bits[53], first[53];
} Code;

static const int8_t LITERAL_SHARES[36] = {4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2,
                                          2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1};
static const int8_t MATCH_SHARES[53] = {1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
                                        1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1};
static const uint8_t LITERAL_BITS[36] = {[16] = 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
static const uint8_t MATCH_BITS[53] = {[32] = 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
enum { PAGE_ROWS = 1 << 14 };

static void build(Code *code, const int8_t *shares, int count) {
    uint8_t symbols[64];
    int starts[54] = {0}, high = 63, at = 0;
    for (int s = 0; s < count; s++) {
        const int share = shares[s] < 0 ? 1 : shares[s], most = share == 1 ? 6 : 6 - (31 - __builtin_clz(share - 1));
        starts[s + 1] = starts[s] + share;
        if (shares[s] < 0) symbols[high--] = s;
        code->bits[s] = (most << 16) - (share << most), code->first[s] = starts[s] - share;
    }
    for (int s = 0; s < count; s++)
        for (int n = 0; n < shares[s]; n++) {
            symbols[at] = s;
            do at = (at + 43) & 63;
            while (at > high);
        }
    for (int state = 0; state < 64; state++) code->next[starts[symbols[state]]++] = 64 + state;
}

static inline int symbol_of(const uint8_t *bits, int plain, uint32_t *length) {
    if (*length < (uint32_t)plain) return *length;
    int symbol = plain;
    for (*length -= plain; *length >> bits[symbol]; symbol++) *length -= 1u << bits[symbol];
    return symbol;
}

#define PUT(value, count) (word |= (uint64_t)((value) & ((1u << (count)) - 1)) << used, used += (count))
#define FLUSH() (memcpy(out, &word, 8), out += used >> 3, word >>= used & ~7, used &= 7)
#define BEGIN(code, s) (code.next[(((((code.bits[s] + 32768) >> 16) << 16) - code.bits[s]) >> ((code.bits[s] + 32768) >> 16)) + code.first[s]])
#define STEP(code, state, s) (n = (state + code.bits[s]) >> 16, PUT(state, n), state = code.next[(state >> n) + code.first[s]])

/* One frame of `rows` floats, which are zero but for the `values` at these rising `places`. Returns its size. */
int sparse_frame(const uint32_t *places, const float *values, int64_t count, int64_t first, int64_t rows, uint8_t *frame) {
    static __thread Code literal, match;
    static __thread uint32_t lengths[PAGE_ROWS + 1][2];
    if (!literal.next[0]) build(&literal, LITERAL_SHARES, 36), build(&match, MATCH_SHARES, 53);
    uint8_t *out = frame + 16, *begun = out;
    int64_t runs = 0, row = first;
    for (int64_t at = 0; at <= count; at++) {
        const int64_t place = at < count ? places[at] : first + rows;
        if (place > row) *out++ = 0, lengths[runs][0] = out - begun, lengths[runs++][1] = 4 * (place - row) - 4, begun = out;
        if (at < count) memcpy(out, values + at, 4), out += 4, row = place + 1;
    }
    const uint32_t head[] = {0xFD2FB528, 4 * rows}, literals = (out - frame - 16) << 4 | 12;
    memcpy(frame, head, 4), frame[4] = 0x80, frame[5] = 0x38, memcpy(frame + 6, head + 1, 4), memcpy(frame + 13, &literals, 3);
    if (runs >= 128) *out++ = 128 + (runs >> 8);
    *out++ = runs;
    if (runs) {
        *out++ = 0x10, *out++ = 0; /* Every offset is the first repeated one, which begins as 1. */
        uint64_t word = 0;
        uint32_t used = 0, n, of_literals = 0, of_matches = 0;
        for (int64_t run = runs - 1; run >= 0; run--) {
            uint32_t own[] = {lengths[run][0], lengths[run][1]};
            const int l = symbol_of(LITERAL_BITS, 16, own), m = symbol_of(MATCH_BITS, 32, own + 1);
            if (run == runs - 1) of_literals = BEGIN(literal, l), of_matches = BEGIN(match, m);
            else STEP(match, of_matches, m), STEP(literal, of_literals, l);
            PUT(own[0], LITERAL_BITS[l]), PUT(own[1], MATCH_BITS[m]), FLUSH();
        }
        PUT(of_matches, 6), PUT(of_literals, 6), PUT(1, 1), FLUSH();
        out += used > 0;
    }
    const uint32_t block = (out - frame - 13) << 3 | 5;
    memcpy(frame + 10, &block, 3);
    return out - frame;
}
