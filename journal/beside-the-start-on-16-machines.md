# Beside the last release on 16 machines

**The questions.** How do three cold fits and three refreshes compare with 6a687fa on the same machines? What do a slow machine and full links cost at full size? Does an add survive a power cut on real disks?
One machine cannot tell: it holds half of the rows, has no network, and cannot lose its page cache.
