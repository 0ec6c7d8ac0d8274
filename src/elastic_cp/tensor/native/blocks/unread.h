/* Bytes from outside, which may end too soon. */
#pragma once

#include "common.h"

typedef struct {
    const uint8_t *at, *end;
} Unread;

INLINE Status read_bytes(Unread *unread, void *into, uint64_t bytes) {
    if (bytes > (uint64_t)(unread->end - unread->at)) return MALFORMED;
    if (into) memcpy(into, unread->at, bytes);
    unread->at += bytes;
    return OK;
}
