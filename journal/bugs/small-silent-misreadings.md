# Small misreadings and false refusals from the records

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: input-24

Found by the project's own records. Three are fixed. In the others, but for the last, sound input has the same bytes.

| What goes wrong | Now |
|---|---|
| `1.200` was 1.2 in a batch without a decimal comma | Fixed. Both marks are signs of the whole input, which is refused until `--thousands`. |
| Ids that a spreadsheet cut to 15 digits merged | Fixed for text. A batch with ten or more ids, all with only zeros after the 15th digit, is refused. |
| A count under an unknown name, beside exact times, is fitted as ones | Open. It is the same bytes as an unfitted label, and asking about every number would stop nearly every raw feed. |
| A true cell that looks like ditto marks has no option | Fixed. The refusal asks for `--trust-lone-quotes`. Letting `--trust-quotes` admit it, as the expected failure did, would lose rows in silence for those who say that today. |
| One log for each bus needs `--allow-overlap` | Unchanged. The files are what overlapping exports with a stamp would be. |
| [A flipped bit or a cut without a manifest](damage-that-leaves-a-valid-file.md) | Unchanged. The file equals a sound one. |
| 8 of 17,475 damaged Parquet files were read natively, though Arrow refused them | Not reproduced. Of 18,000 more, with one or three damaged bytes in their pages, both decoders refused the same 11,247. That compared the decoders alone. |

**Tests.** `tests/tensor/test_options_as_stated.py`.
