/* A tile's heads in packed bits. stored/file_format.py describes them. */
#pragma once

#include "common.h"

enum { LETTERS = 16 };

/* Mirrored in stored/file_format.py. Two packed columns and the letters follow it. */
typedef struct {
    uint64_t count_and_mark, plain_bytes, least_label, label_bits, least_length, length_bits;
    uint8_t letters[LETTERS];
} HeadsStart;

/* `memory` gets the labels' values, then the lengths, and then any text. */
Status heads_unpack(const uint8_t *part, int64_t count, int64_t is_text, int64_t *memory);
