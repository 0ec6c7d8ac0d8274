/* Hashes and memory. The hashes decide where labels are stored, so they must never change. */
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "hashes and records are little-endian"
#endif

#define INLINE static inline __attribute__((always_inline))
#define PRIVATE __attribute__((visibility("hidden")))
#define UNROLLED _Pragma("GCC unroll 8")

#ifndef MOST_VECTOR_BITS /* 256 times the code for AVX2 on a processor that has more. */
#define MOST_VECTOR_BITS 512
#endif

/* Compiles a function once for each instruction set. The loader picks one. */
#if !defined(__x86_64__) || !defined(__GLIBC__) || __GNUC__ < 12
#define VECTORISED
#elif MOST_VECTOR_BITS < 512
#define VECTORISED __attribute__((target_clones("arch=x86-64-v3", "default")))
#else
#define VECTORISED __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#endif

enum { MAX_MODES = 8, STRIP = 256 /* rows handled together, in the first-level cache */ };

/* What exported functions return. Mirrored in bindings.py. */
typedef enum { OK, NO_MEMORY, TOO_MANY_LABELS, MALFORMED, TOO_MANY_ROWS } Status;

#define TRY(call)                          \
    do {                                   \
        Status status_ = (call);           \
        if (status_ != OK) return status_; \
    } while (0)

INLINE int64_t smaller(int64_t a, int64_t b) { return a < b ? a : b; }

INLINE int64_t larger(int64_t a, int64_t b) { return a > b ? a : b; }

INLINE int bits_for(uint64_t largest) { return largest ? 64 - __builtin_clzll(largest) : 0; }

INLINE uint64_t low_bits(int bits) { return bits == 64 ? UINT64_MAX : ((uint64_t)1 << bits) - 1; }

typedef uint32_t __attribute__((aligned(1), may_alias)) Unaligned32;

INLINE uint64_t load(const uint8_t *from, size_t bytes) {
    uint64_t word = 0;
    memcpy(&word, from, bytes);
    return word;
}

/* Asks for memory that is needed soon. It need not exist. */
INLINE void fetch(const void *memory, int64_t bytes) {
    for (int64_t at = 0; at < bytes; at += 64) __builtin_prefetch((const void *)((uintptr_t)memory + at), 0, 2);
}

/* SplitMix64's output function. It is a bijection, so integers with equal hashes are equal. */
INLINE uint64_t hash_integer(uint64_t x) {
    x += 0x9e3779b97f4a7c15;
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
}

/* In which of `count` equal ranges a hash lies. */
INLINE uint32_t hash_range(uint64_t hash, uint32_t count) { return (hash >> 32) * count >> 32; }

/* A cheap hash for tables in memory. */
INLINE uint64_t fold(uint64_t x) {
    unsigned __int128 product = (unsigned __int128)x * 0x9e3779b97f4a7c15;
    uint64_t folded = (uint64_t)product ^ (uint64_t)(product >> 64);
    return folded ^ folded >> 32;
}

typedef struct {
    const uint8_t *bytes;
    size_t length;
} Text;

INLINE bool same_text(Text a, Text b) {
    if (a.length != b.length) return false;
    if (a.length < 8) return !memcmp(a.bytes, b.bytes, a.length);
    uint64_t differs = load(a.bytes + a.length - 8, 8) ^ load(b.bytes + a.length - 8, 8);
    for (size_t at = 0; at + 8 < a.length; at += 8) differs |= load(a.bytes + at, 8) ^ load(b.bytes + at, 8);
    return !differs;
}

enum { COPIED_BYTES = 32 };

/* A short text is copied with what follows it, up to COPIED_BYTES, which takes no branch on its length. */
INLINE void copy_text(uint8_t *to, const uint8_t *from, size_t length) {
    if (length <= COPIED_BYTES)
        memcpy(to, from, COPIED_BYTES);
    else
        memcpy(to, from, length);
}

#define LENGTH_FACTOR 0xd6e8feb86659fd93

INLINE uint64_t hash_text(Text text) {
    const uint8_t *bytes = text.bytes;
    size_t length = text.length;
    uint64_t hash = length * LENGTH_FACTOR, last = 0;
    if (length >= 8) {
        for (size_t at = 0; at + 8 < length; at += 8) hash = hash_integer(hash ^ load(bytes + at, 8));
        last = load(bytes + length - 8, 8);
    } else if (length >= 4) {
        last = load(bytes, 4) | load(bytes + length - 4, 4) << 32;
    } else if (length > 0) {
        last = bytes[0] | bytes[length / 2] << 8 | bytes[length - 1] << 16;
    }
    return hash_integer(hash ^ last);
}

/* Larger memory comes straight from the system, because malloc may keep what is freed. */
#ifdef __SANITIZE_ADDRESS__
enum { MAPPED_BYTES = 1 << 30 }; /* The sanitizer guards only what malloc gives. */
#else
enum { MAPPED_BYTES = 1 << 19 };
#endif
enum { HUGE_BYTES = 3 << 20 };

/* Zeroed memory whose pages cost nothing until they are written, or NULL. Huge pages take a fifteenth of the
 * time to get and to return, and save a miss in the page table for each read at random. */
static inline void *allocate(size_t bytes) {
    if (bytes < MAPPED_BYTES) return calloc(1, bytes);
    void *pages = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) return NULL;
#ifdef __linux__
    if (bytes >= HUGE_BYTES) madvise(pages, bytes, MADV_HUGEPAGE);
#endif
    return pages;
}

static inline void release(void *memory, size_t bytes) {
    if (bytes < MAPPED_BYTES)
        free(memory);
    else if (memory)
        munmap(memory, bytes);
}

typedef struct {
    void *data;
    size_t capacity;
} Buffer;

static inline void buffer_free(Buffer *buffer) {
    release(buffer->data, buffer->capacity);
    *buffer = (Buffer){0};
}

/* Makes room for `bytes`, keeping the first `kept`. */
static inline Status buffer_reserve(Buffer *buffer, size_t bytes, size_t kept) {
    if (buffer->data && bytes <= buffer->capacity) return OK;
    Buffer grown = {.capacity = 2 * bytes + 4096};
    if (!(grown.data = allocate(grown.capacity))) return NO_MEMORY;
    if (buffer->data) memcpy(grown.data, buffer->data, kept);
    buffer_free(buffer);
    *buffer = grown;
    return OK;
}
