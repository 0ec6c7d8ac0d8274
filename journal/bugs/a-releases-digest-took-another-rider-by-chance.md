# A release's digest took another rider, by chance

Status: fixed.

**Found by** CI, where `tests/upgrade/test_stored_guesses.py` failed once: an add erased 2 rows for 1.

**Cause.** `e85b66e` listed `00114591` also as the integer 114591, with the integer's sieve and the hash of the text `114591`. [The first fix](an-erasure-took-others-and-missed-listed-riders.md) wants sieve and hash of one digest. But the text and the integer have the same sieve of 22 bits once in four million, and then the rider `114591` loses every later row. The salt is random and the test has 20,000 such pairs: 31 of 5,000 salts failed it.

**Wrong guess.** That chance was known, written down, and taken for too small to matter. Nobody multiplied it by the length of a list.

**Fix.** Only for a label whose two sieves are one, the digest is another's if the label is listed with leading zeros. A new erasure of such a label stores a second digest that tells it apart. The upgrade's test is unchanged.

**Test.** `tests/tensor/test_digests_of_a_release.py`, with a salt that collides. Three of its four cases failed before the fix.

**What the bytes cannot tell.** If `e85b66e` erased both spellings of such a label, it stored the same bytes as for the padded one alone. Later rows of the plain one are then kept, which repeating the erasure mends. Losing another rider's rows could not be undone.

**Cost.** Two more sieves for each label that matches. Not timed.
