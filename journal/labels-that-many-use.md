# A name shows only the labels that many riders use

## The problem

[Five names of modes were public](private-until-named.md) whatever they held, so an e-mail address among the stations went into reports and copies.

## The options

We reasoned about the first three, and built only the last.

| Rule | Objection |
|---|---|
| A least number of taps | One commuter has hundreds. |
| Riders estimated from the factors | A label without its own component is spread over all of a component's riders. |
| Hide a mode that has any rare label | Nearly every real network has a quiet stop. |
| Count each label's riders in the load, and hide label by label | Results without counts need `--public`. |

## The design

Each block counts its slices for each label, up to ten, and offers that with its labels. An owner adds up the layers of riders. Within one layer it takes the largest count, since blocks of other hours have the same riders. So the figure is never too high.
The layout keeps one compressed byte for each label. The dictionaries are unchanged, because an earlier release's job checks a rebuilt one by its checksum.
The result lists the labels that may be shown. A list of the hidden ones would itself hold what must not be passed on.

`inspect` pairs no rows. It shows a label that has more rows than nine of the busiest rider would.

## The cost

Counting a block of 20 million entries took 0.064 s for 12,000 stations of which one never filled up, and 0.004 s for six fares (three runs on one core, calling `users_in`).
Earlier results, and fits whose longest mode is no riders, show stations only with `--public station`. So does `--where station!=Depot`, since the fit counts nobody there.
