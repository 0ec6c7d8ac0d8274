/* Merges lists of labels that are each in the order of their hashes, as those of stored tiles are. */
#include "table.h"

enum { MOST_RUNS = 64 };

/* Gives each label its row, and each row its first label. Leaves `distinct` at 0 where there are too many lists, or
 * two labels share a hash. */
Status merge_labels(const Labels *labels, const uint64_t *hashes, uint32_t *restrict rows, int64_t *restrict firsts,
                    int64_t *distinct) {
    int64_t next[MOST_RUNS + 1], ends[MOST_RUNS], runs = 0, found = 0;
    for (int64_t i = 0; i < labels->count; i++) {
        if (i && hashes[i] > hashes[i - 1]) continue;
        if (runs == MOST_RUNS) return OK;
        next[runs++] = i;
    }
    next[runs] = labels->count;
    memcpy(ends, next + 1, runs * sizeof *ends);
    for (; runs; found++) {
        int64_t first = next[0];
        uint64_t least = hashes[first];
        for (int run = 1; run < runs; run++) {
            first ^= (first ^ next[run]) & -(int64_t)(hashes[next[run]] < least);
            least = hashes[next[run]] < least ? hashes[next[run]] : least;
        }
        firsts[found] = first;
        for (int run = runs - 1; run >= 0; run--) {
            int64_t at = next[run], is_equal = hashes[at] == least, compared = first ^ ((first ^ at) & -is_equal);
            if (labels->text && !same_text(text_at(labels, compared), text_at(labels, first))) return OK;
            rows[at] = found;
            if ((next[run] += is_equal) == ends[run]) runs--, next[run] = next[runs], ends[run] = ends[runs];
        }
    }
    *distinct = found;
    return OK;
}
