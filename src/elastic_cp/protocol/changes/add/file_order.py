"""The order of a dataset's files, by which the last row of a key counts, and the questions about it.

Rules:
- A file's place is fixed at its add: by its path, or with `--order added` after all earlier files.
- A table has no path. It comes after all that was added before it, and before all that is added later.
- An add that would bring back a row which has lost is refused, until the user says whether the feed reverts.
- So is one with a row that may have lost where no hash was kept, until the user decides. A row that moves a
  tap into a dropped day is a correction, unless something suggests that it is old.
- Until an order is said, so is an add in which a stored file has another name by which other rows count.
- So is any add whose rows would count only because an erasure has hidden the name of a file that is gone,
  and one that looks like a copy of a corrected file which is gone, and never gave its hashes.
"""

import posixpath
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence, Set
from datetime import date
from itertools import filterfalse

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.add import file_checks
from elastic_cp.protocol.changes.add.paths import feed_of, is_late, named_by
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.core.datasets import Change, DatasetRecord, Recognized
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.epochs.view import View, some
from elastic_cp.tensor.days.calendar import date_of, day_of
from elastic_cp.tensor.input.columns.agreement import without_format
from elastic_cp.tensor.source import BY_ADD, InputOptions
from elastic_cp.tensor.stored import erased_names
from elastic_cp.tensor.stored.contests import TABLE_RANK, Outcome, Unhashed

MOST_NOTED_RIVALS = 32


def ranks(files: Sequence[Added]) -> Array:
    places = [(own.is_by_add, "" if own.is_by_add else own.place) for own in files]
    found = np.argsort(sorted(range(len(files)), key=places.__getitem__)).astype(np.int32)
    found[[at for at, own in enumerate(files) if own.is_table]] = TABLE_RANK
    return found


def following(files: Sequence[Added], number: int, *, by_column: bool) -> set[int]:
    """The other files whose rows could supersede this one's."""
    own = ranks(files)
    return set(np.flatnonzero(by_column | (own > own[number]) | (own == TABLE_RANK)).tolist()) - {number}


def winners(files: Sequence[Added], number: int, *, by_column: bool) -> list[int]:
    """The other files that may have the keys which this one has lost."""
    found, due = {number}, [number]
    while due:
        if (rivals := files[due.pop()].lost_to) is None:
            return sorted(found.union(following(files, number, by_column=by_column)) - {number})
        due += (new := set(rivals) - found)
        found |= new
    return sorted(found - {number})


def repeated_across(files: Sequence[Added], numbers: Iterable[int], paths: Sequence[str]) -> set[int]:
    """Those that sort before one of the rising `paths`, and have lost rows to a file after that."""
    found = ((at, bisect(paths, files[at].place)) for at in numbers)
    return {
        at
        for at, late in found
        if late < len(paths) and any(paths[late] < files[own].place for own in files[at].lost_to or ())
    }


def with_outcome(files: Sequence[Added], stored: int, outcome: Outcome) -> list[Added]:
    """The first so many `files` were `stored` before the add."""
    noted, rivals = list(files), defaultdict(set)
    repeats, origins, written = Counter[int](), defaultdict(list), dict(outcome.written)
    for loser, winner, _ in (*outcome.repeated, *outcome.corrected, *outcome.outdated):
        rivals[loser].add(winner)
    corrected = {loser for loser, _, _ in outcome.corrected}
    for at, new in rivals.items():
        own, lost_to = noted[at], sorted(new.union(noted[at].lost_to or ()))
        is_whole = own.lost_to is not None and len(lost_to) <= MOST_NOTED_RIVALS
        # Of a table it only matters whether a later input has corrected it.
        kept = tuple(lost_to[-1:]) if own.is_table else tuple(lost_to) if is_whole else None
        noted[at] = replace(own, lost_to=kept, is_corrected=own.is_corrected or at in corrected)
    for loser, winner, _ in (*outcome.corrected, *outcome.repeated):
        if erased_names.DIGEST.search(files[loser].place):
            noted[loser] = replace(noted[loser], followers=(*noted[loser].followers, winner))
    for loser, winner, rows in outcome.repeated:
        if loser < stored <= winner and not (files[loser].is_table or files[winner].is_table):
            repeats[winner] += rows
            origins[winner].append(files[loser].origin or files[loser].place)
    for at in (at for at, rows in repeats.items() if rows >= written.get(at, 0)):
        noted[at] = replace(noted[at], origin=min(origins[at]))
    return noted


def question_of_reverts(fact: str) -> InputError:
    return InputError(
        f"{fact}, and so would take corrections back. Nothing was added. Say once whether this feed does "
        "that: --reverts if the rows that come last always count, or --no-reverts if such rows are old "
        "copies, and the corrections stay"
    )


def as_told(dataset: DatasetRecord, notes: Notes, change: Change, options: InputOptions) -> DatasetRecord:
    """The same object unless the add says something new of corrections."""
    if change.reverts is not None and not options.key:
        raise InputError("--reverts and --no-reverts are about corrections, so they need --key")
    if change.settled_before and not options.key:
        raise InputError("--settled-before is about corrections, so it needs --key")
    told = replace(dataset, reverts=dataset.reverts if change.reverts is None else change.reverts)
    if said := change.settled_before:
        # A date that is about an upgrade must not lift the guard of every later drop.
        is_dropped = any(own and said < own for own in (dataset.before, change.before))
        told = replace(
            told,
            noted_unhashed=day_of(said) if dataset.unhashed_before else dataset.noted_unhashed,
            removes_from=day_of(said) if is_dropped or notes.erases_outside_key(dataset) else None,
        )
    return dataset if told == dataset else told


def as_added(dataset: DatasetRecord, notes: Notes, file: Added) -> Added:
    """A new file, with what had left the dataset before it came."""
    dropped = (notes.first_day or 0, day_of(dataset.before)) if dataset.before else (0, 0)
    return replace(file, dropped=dropped, follows_erasure=notes.erases_outside_key(dataset))


def unhashed(
    dataset: DatasetRecord, notes: Notes, change: Change, files: Sequence[Added], before: date | None
) -> Unhashed | None:
    """None if every row that has lost has left a hash. The next version's days begin with `before`."""
    has_erased, said = notes.erases_outside_key(dataset), change.settled_before
    if not (dataset.unhashed_before > 0 or before or has_erased or dataset.unloaded):
        return None
    return Unhashed(
        before=dataset.unhashed_before,
        lacks_winners=bool(dataset.dropped_from or has_erased or dataset.unloaded),
        first_day=day_of(before) if before else 0,
        dropped=np.array([own.dropped for own in files], np.int32).reshape(-1, 2),
        hides_erased=np.array([own.follows_erasure or notes.has_corrections for own in files], np.bool_),
        unloaded=sorted(dataset.unloaded),
        removes_from=day_of(said) if said else dataset.removes_from,
        are_settled=dataset.reverts is False and said is not None,
    )


def noted(notes: Notes, outcome: Outcome, days: Iterable[int]) -> Notes:
    """After an add of rows of these `days`."""
    first_day = min([*days, *filter(None, [notes.first_day])], default=None)
    return replace(notes, first_day=first_day, has_corrections=notes.has_corrections or bool(outcome.hashed))


def _doubted(files: Sequence[Added], outcome: Outcome) -> list[tuple[int, int, int]]:
    """With the `removing` rows of old files: those in which most rows are dropped or repeat stored ones."""
    news = Counter(dict(outcome.written))
    for _, winner, rows in outcome.repeated:
        news[winner] -= rows
    for at, _, rows in outcome.removing:
        news[at] += rows
    return outcome.doubted + [own for own in outcome.removing if 2 * news[own[0]] <= files[own[0]].file.rows]


def _question_of_days(files: Sequence[Added], doubted: Iterable[tuple[int, ...]], before: int) -> InputError:
    numbers, days, rows = zip(*doubted, strict=True)
    names, first = some([files[at].name(at) for at in sorted({*numbers})]), date_of(min(days))
    return InputError(
        f"{names} would change {sum(rows):,} rows, of {first} to {date_of(max(days))}. The dataset keeps no "
        "hashes that would tell if they were corrected before, as after an upgrade, a drop or an erasure. So "
        "it cannot tell new rows from an old file that was converted, cut or merged. Nothing was added. If "
        f"they are new, say once --settled-before {first} or whichever earlier day the feed may still "
        f"correct. If they are old copies, say --no-reverts --settled-before "
        f"{date_of(max(before, max(days) + 1))} in this add, and the stored rows stay"
    )


async def beside_hidden(view: View, notes: Notes, sources: Sequence[Source]) -> list[str]:
    """The paths that may have the erased words of stored ones which the add does not name."""
    if not (notes.erased and sources and view.spec.options.key) or view.spec.options.order == BY_ADD:
        return []

    def sought() -> list[str]:
        hidden = {
            erased_names.pattern(own.path) for own in notes.added if erased_names.DIGEST.search(own.path)
        }
        return list(filterfalse(named_by(view.spec.inputs), hidden))

    return list(await file_checks.find(view, [(sources[0], await view.cluster.host.threads.compute(sought))]))


def _refuse_hidden_places(files: Sequence[Added], stored: int, outcome: Outcome) -> None:
    for loser, winner, rows in (*outcome.corrected, *outcome.repeated):
        old, new = files[loser], files[winner]
        is_by_name = loser < stored <= winner and not (old.is_table or new.follows_earlier)
        if is_by_name and erased_names.may_precede(
            new.place, old.place, (files[at].place for at in old.followers)
        ):
            raise InputError(
                f"{new.path} would replace {rows:,} rows of {old.name(loser)}, whose name has an erased "
                "label, so the dataset cannot tell which sorts later. Nothing was added. Name that file in "
                "this add too; or say --allow-overlap if the new file is the later one"
            )


def _refuse_unread_copies(
    files: Sequence[Added], stored: int, outcome: Outcome, read: Collection[int]
) -> None:
    """A new file that mostly repeats files without hashes must not beat those that have corrected them."""
    repeats, written = defaultdict[int, dict[int, int]](dict), dict(outcome.written)
    for loser, winner, rows in outcome.repeated:
        if winner >= stored and files[loser].lacks_hashes and files[loser].is_corrected and loser not in read:
            repeats[winner][loser] = rows
    for loser, winner, rows in outcome.corrected:
        is_copy = loser < stored and 2 * sum(repeats[winner].values()) >= written.get(winner, 0)
        for at in repeats[winner] if is_copy else ():
            if loser in winners(files, at, by_column=False):
                raise InputError(
                    f"{files[winner].name(winner)} mostly repeats {files[at].name(at)}, and would change "
                    f"{rows:,} rows of {files[loser].name(loser)}, which may have corrected that file. "
                    "Nothing was added. Name that file in this add too. If it is gone, leave the new one out "
                    "if it is an old copy, or else say --allow-overlap"
                )


async def refuse_doubts(
    view: View, dataset: DatasetRecord, inputs: Inputs, files: Sequence[Added], stored: int, outcome: Outcome
) -> None:
    """The first so many `files` were `stored` before the add."""
    options, plan = view.spec.options, inputs.recognized or Recognized()
    compute, read = view.cluster.host.threads.compute, set(plan.again.values())
    if options.order is None:
        gone = await _gone_rivals(view, inputs, files, stored, outcome)
        await compute(lambda: _refuse_other_names(files, stored, outcome, gone))
    if not (options.allow_overlap or options.order_column):
        await compute(lambda: _refuse_hidden_places(files, stored, outcome))
    if options.allow_overlap or dataset.reverts:
        return
    if not options.order_column:
        await compute(lambda: _refuse_unread_copies(files, stored, outcome, read))
    if doubted := _doubted(files, outcome):
        raise _question_of_days(files, doubted, dataset.unhashed_before)
    for at, rows in sorted(outcome.reverted, key=lambda own: -own[1]):
        raise question_of_reverts(
            f"{files[at].name(at)} has {rows:,} rows that were corrected since they first came"
        )


async def _gone_rivals(
    view: View, inputs: Inputs, files: Sequence[Added], stored: int, outcome: Outcome
) -> set[tuple[int, int]]:
    """Losers and winners, of which one is stored and gone from a folder that the add does not name.

    A new file that wins by its own name as well would also win if that folder had moved.
    """
    sources, is_named = {own.file.path: own for own in inputs.sources}, named_by(view.spec.inputs)

    def is_elsewhere(loser: int, winner: int) -> bool:
        old, new = (files[at] for at in sorted((loser, winner)))
        if not min(loser, winner) < stored <= max(loser, winner) or old.is_table or is_named(old.path):
            return False
        if winner < stored:
            return feed_of(new.path)[0] != feed_of(old.path)[0]
        return not new.is_table and is_late(new.path, old.place)

    pairs = await view.cluster.host.threads.compute(
        lambda: [(loser, winner) for loser, winner, _ in outcome.corrected if is_elsewhere(loser, winner)]
    )
    found = await file_checks.find(
        view, ((sources[files[max(own)].path], [files[min(own)].path]) for own in pairs)
    )
    return {own for own in pairs if files[min(own)].path not in found}


def _refuse_other_names(
    files: Sequence[Added], stored: int, outcome: Outcome, gone: Set[tuple[int, int]]
) -> None:
    """Of a file's names, those most like the new file's count."""
    places = {own.place for own in files[:stored]}
    reused = next((own.place for own in files[stored:] if own.place in places), None)
    for loser, winner, rows in outcome.corrected:
        old, new = files[min(loser, winner)], files[max(loser, winner)]
        if not min(loser, winner) < stored <= max(loser, winner) or old.is_table or new.is_table:
            continue
        # Without their suffixes, `a-corrected.csv` follows `a.csv`.
        stem, names = (
            without_format(new.place),
            map(without_format, filter(None, [old.place, old.path, old.origin])),
        )
        name = min(names, key=lambda own: (-len(posixpath.commonprefix([own, stem])), own))
        if reused and winner < stored:
            doubt = f"{reused} has been the name of another file, so names may tell nothing"
        elif name != stem and (name < stem) != (winner >= stored):
            doubt = f"it is also known as {name}, which sorts the other way"
        elif (loser, winner) in gone:
            doubt = "it is no longer there, so its folder may have moved"
        else:
            continue
        move = f"{old.place}={old.path}" if old.path != old.place else "OLD/=NEW/"
        raise InputError(
            f"{new.path} and {old.path} differ in {rows:,} rows with the same keys. The second was added as "
            f"{old.place}, by which the rows of {files[winner].path} count. But {doubt}. Nothing was added. "
            "Say once which order holds: --order added if later adds count; --order name if the paths at "
            f"their adds decide; or --moved {move} for a file or folder that is to sort anew"
        )
