/* Keyed BLAKE2b (RFC 7693) with digests of 16 bytes, as `_hashes` in stored/erasures.py has it. */
#include "table.h"

enum { BLOCK_BYTES = 128, DIGEST_BYTES = 16, MOST_KEY_BYTES = 64 };

static const uint64_t START[8] = {0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
                                  0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179};

/* The order in which each round takes a block's words, from the highest digit on. */
static const uint64_t ORDERS[10] = {0x0123456789abcdef, 0xea489fd61c02b753, 0xb8c052fdae367194, 0x7931dcbe265a40f8,
                                    0x905724afe1bc683d, 0x2c6a0b834d75fe19, 0xc51fed4a0763928b, 0xdb7ec13950f4862a,
                                    0x6fe9b308c2d714a5, 0xa2847615fb9e3cd0};

INLINE uint64_t rotated(uint64_t word, int bits) { return word >> bits | word << (64 - bits); }

/* `total` counts the bytes up to this block's end. */
static void compress(uint64_t *state, const uint8_t *bytes, int64_t count, uint64_t total, bool is_last) {
    uint64_t words[16] = {0}, v[16];
    if (count) memcpy(words, bytes, count);
    memcpy(v, state, sizeof START), memcpy(v + 8, START, sizeof START);
    v[12] ^= total, v[14] ^= -(uint64_t)is_last;
    for (int round = 0; round < 12; round++) {
        _Pragma("GCC unroll 16") for (int step = 0; step < 16; step++) { /* Two for each column, then each diagonal. */
            int a = step / 2 % 4, shift = step / 8;
            int b = 4 + (a + shift) % 4, c = 8 + (a + 2 * shift) % 4, d = 12 + (a + 3 * shift) % 4;
            v[a] += v[b] + words[ORDERS[round % 10] >> (60 - 4 * step) & 15];
            v[d] = rotated(v[d] ^ v[a], step % 2 ? 16 : 32);
            v[b] = rotated(v[b] ^ (v[c] += v[d]), step % 2 ? 63 : 24);
        }
    }
    for (int i = 0; i < 8; i++) state[i] ^= v[i] ^ v[i + 8];
}

/* Writes the first four bytes of each text's digest. `person` has 16 bytes. */
Status tags_hash(const Labels *texts, const uint8_t *key, int64_t key_bytes, const uint64_t *person, uint32_t *tags) {
    if (key_bytes > MOST_KEY_BYTES) return MALFORMED;
    uint64_t first[8], keyed[8], state[8], before = key_bytes ? BLOCK_BYTES : 0;
    memcpy(first, START, sizeof START);
    first[0] ^= 0x01010000 | key_bytes << 8 | DIGEST_BYTES, first[6] ^= person[0], first[7] ^= person[1];
    memcpy(keyed, first, sizeof first);
    if (key_bytes) compress(keyed, key, key_bytes, before, false);
    for (int64_t i = 0; i < texts->count; i++) {
        Text text = text_at(texts, i);
        memcpy(state, text.length ? keyed : first, sizeof state);
        if (!text.length) compress(state, key, key_bytes, before, true);
        for (int64_t at = 0; at < text.length; at += BLOCK_BYTES) {
            int64_t end = smaller(at + BLOCK_BYTES, text.length);
            compress(state, text.bytes + at, end - at, before + end, end == text.length);
        }
        tags[i] = state[0];
    }
    return OK;
}
