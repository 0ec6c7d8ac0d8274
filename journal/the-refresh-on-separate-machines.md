# The refresh on a few dozen separate machines

## The question

[On 499 machines](raw-taps-on-499-machines.md), most time went to things that one host cannot show: late relays, steps that wait for a machine with a slower processor or a busy tunnel, and a recovery that stopped everyone. Their remedies have run only in the simulator and on loopback. Before hundreds of machines are borrowed, we need to know:

1. Do they work at all over a real network, with clients that go through the leader?
2. With the same load a machine as 512 have, which phases have gained on `fe49e0b7`, and which have not?
3. What does a killed machine cost in the middle of a fit?

The mesh begins above 32 workers, and the leader and the ledger's hosts are spared from 64 on. So the smallest cluster that answers this has about 70 machines of one core, after a rehearsal on eight.
