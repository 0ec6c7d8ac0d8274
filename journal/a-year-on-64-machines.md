# A year on 64 machines

**The question.** Can 35 billion taps be added to a dataset with three copies, and fitted whole, and is a window of eight weeks then as fast as from a dataset of eight?
One machine cannot tell: its disk holds a tenth of those rows, it keeps two copies without a network, and its 32 nodes do not show what 256 ranges and 13,000 files cost the leader.
