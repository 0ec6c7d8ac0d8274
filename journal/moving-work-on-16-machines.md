# Moving work on 16 machines

**The question.** Do a slow machine, and machines that vanish every 4 s, cost a full-size job as little as they cost a small one? And does the quicker giving up stay quiet on full links?
One machine cannot tell: its blocks are a hundredth of the size, they move without a network, and its machines have one node each.
