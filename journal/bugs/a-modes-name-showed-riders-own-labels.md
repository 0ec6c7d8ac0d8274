# A column called `station` or `line` showed riders' addresses and numbers

Status: fixed. Cases: analyst-3.

**Found by** a review of the release e85b66e (model-run). 6a687fa had hidden such labels by patterns.

**Cause.** A mode's name alone made all its labels public.

**Fix.** [The load counts each label's riders](../labels-that-many-use.md), and a name shows only those with ten. The same pass finds a column in which no rider has two times, such as `signed_up`, whose dates are then no period. The table of `track` hides dates as its page does.

**Tests.** tests/cli/test_rare_labels.py. [Numbers that many riders share](numbers-that-many-riders-share-are-shown.md) are still shown.
