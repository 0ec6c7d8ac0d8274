/* An id is a text that travels in its row, as numbers: a card, or a key. Two texts are equal exactly if their
 * numbers are.
 *
 * FORM is 3 times the length, plus the alphabet. The words hold two hexadecimal digits a byte, or else the bytes.
 * A text that they cannot hold has the form LONG_FORM, and is a label of the field LONG_TEXT. A fit's key of that
 * form has its digest in the words instead. A card that is a UUID has a form of its own, and only its digits.
 * Datasets store their keys' numbers, so those must never change. */
#pragma once

#include "common.h"

enum { ID_WORDS = 5, LONG_FORM = 255, LONGEST_ID = 16 * ID_WORDS };
enum { FORM, LONG_TEXT, FIRST_WORD, ID_FIELDS = FIRST_WORD + ID_WORDS };

/* Returns the length. `text` has room for LONGEST_ID bytes. */
PRIVATE int64_t spell_id(int form, const uint64_t *words, uint8_t *text);
