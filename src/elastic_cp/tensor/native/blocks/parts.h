/* Where a label lies, by its hash. */
#pragma once

#include "common.h"

/* Hashes again, so that a label's part is independent of its shard, its row, and its part in other modes. */
INLINE uint32_t part_by_hash(uint64_t hash, uint64_t mode, uint32_t parts) {
    return hash_range(hash_integer(hash ^ hash_integer(mode)), parts);
}
