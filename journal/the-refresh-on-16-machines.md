# The refresh on 16 machines

**The questions.** How long does the weekly refresh take with three copies over a network, on free links and at 1 Gbit/s? And is the [false stall](raw-taps-on-16-machines.md#the-stall) gone, when two loads follow each other on full links?
One machine cannot tell: it keeps two copies without a network, and that stall was seen only on separate machines.
