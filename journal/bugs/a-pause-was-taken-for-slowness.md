# A pause was taken for slowness, and a starved leader for a quick one

**Status:** both fixed.

The figures are from one busy computer: six machines of half a core, 38 million nonzeros, and a clean job of 6 to 7.5 s.

## A pause

A machine was named slow if its trial took four times as long as the others', which is 1.6 s after the first question that it missed. One that stood still for 2 s was named too.
Its block was read again, and the next job was loaded without it.

A trial now comes with a question that takes no work. If that is answered within 2.25 s of the missed one, the trial has at least twice the others' time from then. A paused machine ends it, and a starved one does not.

| | Before | After |
|---|---|---|
| Two machines pause for 2 s each in training | 14.6 s, and the next job had four machines | 10.8 and 10.4 s, and nobody is named |
| From a slowdown to a twentieth until the machine is left | 1.7, 2.0, 2.0 s | 2.1, 2.5, 1.8 s |

## A starved leader

At a twentieth, a leader may lose its lease before it has measured itself. When it came back, the new leader gave it its block again, and took 3.8 s more to name it.
A lost leader is now tried before it gets work in a running job, like any node that was late. That ran only in the simulator.

`test_range_assignment.py` has both cases.
