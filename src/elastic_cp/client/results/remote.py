"""Writes results to object storage, which has no rename, and may carry out a request long after it was sent.

Everything is first written as a draft, which nobody sees. The client then marks the earlier result, takes its
`result.json` away, completes the new parts beside the earlier ones, marks the new result, deletes the earlier
parts, and completes `result.json` last.

No step does harm if it lands late, or comes from an export that was paused while another went by:
- An export stops all others, and aborts their drafts, before it looks at the prefix.
- It prepares all of its own drafts before it completes any, and a draft completes at most once.
- It deletes only keys that are never used again, and contents that are never written again.

journal/object-storage.md has the alternatives.
"""

import contextlib
import re
import secrets
import sys
from collections.abc import Callable, Collection, Iterator
from functools import partial
from pathlib import Path

import msgspec

from elastic_cp import objects
from elastic_cp.client import scratch
from elastic_cp.client.results import layout
from elastic_cp.client.results.contents import (
    MARK,
    TOMBSTONE,
    Contents,
    content,
    each,
    explained,
    is_report,
    look,
    names_under,
)
from elastic_cp.errors import ElasticError, InputError, Stalled
from elastic_cp.protocol.access import drafts
from elastic_cp.resources import work_folder

_SERIES = "series-"
"""With an export's series, the name of an empty object that outlasts its opening."""
_CLAIM = "publishing"
_CLAIM_LASTS_S = 1800.0
"""A claim only spares an export from being stopped halfway. No result depends on it."""
_CLEANUP_S = 3.0
"""Then the janitor goes on with it."""
_SUCCESS = "_SUCCESS"
"""Hadoop's mark, with which a plain table such as an assignment ends."""
_PART = re.compile(
    rf"(({layout.FACTORS}|{layout.SUMS})/[^/]+/{drafts.PART.pattern}|{layout.PREVIOUS}/[^/]+\.parquet)$"
)


def check_destination(url: str, overwrite: bool) -> Contents:
    """An earlier result may be replaced. Anything else there is an InputError."""
    with explained(url, "cannot write the result", InputError):
        if "/" not in url.removeprefix(objects.SCHEME):
            raise InputError(f"{url} is a whole bucket; name a new prefix inside it")
        with contextlib.suppress(OSError):  # The keys may reach only below the prefix.
            if objects.is_object(url):
                raise InputError(f"{url} is an object; choose another place for the result")
        names, found = look(url)
        for name in sorted(set(names).difference(found.own, [MARK])):
            if not scratch.is_scratch(name.partition("/")[0]):
                raise InputError(f"{url} holds {name}, which is no part of a result; choose another prefix")
    if found.held and not overwrite:
        raise InputError(f"{url} already holds a result; choose another prefix, or pass --overwrite")
    return found


def check_writable(url: str) -> None:
    _check_deletable(url)
    with explained(url, "cannot write the result", InputError), _opened(url, "") as (_, hidden):
        _check_replaceable(hidden, look(url)[1])


def _check_replaceable(hidden: str, earlier: Contents) -> None:
    """Only its condition keeps a delete that lands late from removing a later result's file of that name."""
    if (earlier.held or any(map(_has_fixed_name, earlier.own))) and not objects.obeys_conditions(
        f"{hidden}/probe-{secrets.token_hex(8)}"
    ):
        raise InputError(
            f"{hidden.rpartition('/')[0]}: this server does not obey If-Match on a delete, so --overwrite "
            "could lose the new result; choose a new prefix"
        )


def _check_deletable(url: str) -> None:
    """Before anything is written: keys that may not delete would leave the drafts, which can hold labels."""
    with explained(url, "cannot write the result", InputError):
        objects.delete(f"{url}/{MARK}-{secrets.token_hex(8)}")


@contextlib.contextmanager
def _opened(url: str, series: str) -> Iterator[tuple[Path, str]]:
    """A hidden folder of this machine, and a hidden prefix of the same name under the result's."""
    with (
        scratch.working_folder(work_folder()) as folder,
        scratch.Janitor(hidden := hidden_prefix(url, folder), by=__name__) as janitor,
    ):
        try:
            drafts.open_once(hidden, drafts.Opening(series, scratch.whereabouts(folder)))
            if series:
                objects.put(f"{hidden}/{_SERIES}{series}", b"")
            yield folder, hidden
        finally:
            if janitor.is_ours:
                with contextlib.suppress(Stalled), objects.patience(_CLEANUP_S):
                    with contextlib.suppress(OSError):  # A later export sweeps what is left.
                        discard(hidden)
                    janitor.dismiss()


def hidden_prefix(url: str, folder: Path) -> str:
    return f"{url}/{folder.name}"


def discard(hidden: str) -> None:
    """Stops an export, and deletes its hidden prefix."""
    (url, _, own), names = hidden.rpartition("/"), _stop(hidden)
    endings = tuple(f"-{name.removeprefix(_SERIES)}.parquet" for name in names if name.startswith(_SERIES))
    unnoted = [
        one for one in _unfinished(url) if one.name.endswith(endings) or one.name.startswith(f"{own}/")
    ]
    each(lambda draft: draft.abort(url), unnoted)
    each(lambda name: objects.delete(f"{hidden}/{name}"), names)


def _unfinished(url: str) -> list[drafts.Draft]:
    """None for keys that may not list them. Those that hold anything have notes."""
    with contextlib.suppress(OSError):
        return [drafts.Draft(name, upload) for name, upload in objects.uploads_under(url)]
    return []


def _stop(hidden: str) -> list[str]:
    """Afterwards the export completes no draft. Returns the names in its hidden prefix."""

    def abort(name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            drafts.read(f"{hidden}/{name}").abort(hidden.rpartition("/")[0])

    objects.delete(f"{hidden}/{drafts.OPEN}")
    names = names_under(hidden)
    each(abort, [n for n in names if n.startswith(f"{drafts.NOTES}/") and not n.endswith(drafts.WHOLE)])
    return names


@contextlib.contextmanager
def _unless_stopped(hidden: str, complaint: str) -> Iterator[None]:
    try:
        with objects.repeating_while(partial(drafts.opening, hidden)):
            yield
    except OSError:
        if content(f"{hidden}/{drafts.OPEN}") is None:
            raise ElasticError(f"{hidden.rpartition('/')[0]}: {complaint}") from None
        raise


@contextlib.contextmanager
def staged(url: str, overwrite: bool, replaces: bytes | None = None) -> Iterator[Path]:
    """As for a folder. What is under `result`, and the nodes' drafts, become the result."""
    at_first, series = check_destination(url, overwrite), secrets.token_hex(8)
    if replaces not in (None, at_first.held.get(layout.SUMMARY)):
        raise layout.Replaced.at(url)
    _check_deletable(url)
    with explained(url, "cannot write the result", ElasticError), _opened(url, series) as (folder, hidden):
        _check_replaceable(hidden, at_first)
        (root := folder / scratch.DRAFT).mkdir()
        yield folder
        paths = {str(path.relative_to(root)): path for path in root.rglob("*") if path.is_file()}
        fixed = {name: paths.pop(name).read_bytes() for name in list(paths) if _has_fixed_name(name)}
        if layout.SUMMARY in fixed:
            fixed[layout.SUMMARY] = layout.with_series(fixed[layout.SUMMARY], series)
        complaint = "another export has gone first, or something has deleted the parts that were written"
        with _unless_stopped(hidden, complaint):
            each(lambda name: drafts.write(hidden, name, paths[name].read_bytes()), paths)
            parts = _parts(hidden, series, [*paths, *layout.wanted_in(folder)])
            stopped = _claim(url, hidden)
            earlier = check_destination(url, overwrite)
            if earlier.held.get(layout.SUMMARY) != at_first.held.get(layout.SUMMARY):
                if replaces:
                    raise layout.Replaced.at(url)
                raise ElasticError(f"{url}: another export has just written there")
            if earlier != at_first:
                _check_replaceable(hidden, earlier)
            mark = _Publication(hidden, series).run(earlier, parts, fixed)
        with contextlib.suppress(OSError, Stalled), objects.patience(_CLEANUP_S):
            try:
                objects.delete_if(f"{url}/{MARK}", mark)
            except objects.Rejected:
                drafts.prepare(hidden, MARK, b"").complete(url, b"")  # An empty mark is none.
            for other in stopped:
                discard(other)
            _abort_strays(hidden, lambda name: _has_fixed_name(name) or name in (MARK, _SUCCESS))


def left_over(url: str) -> list[str]:
    """What interrupted writers have left beside the result. The next writer removes it."""
    with explained(url, "cannot be read", InputError):
        names, found = look(url)
        left = set(found.own).difference(found.files.values(), [layout.SUMMARY, layout.REPORT])
        left |= set() if layout.SUMMARY in names else {MARK}
        tops = filter(scratch.is_scratch, {name.partition("/")[0] for name in names})
        left.update(top for top in tops if _has_ended(f"{url}/{top}"))
        return [f"{url}/{name}" for name in sorted(left)]


def _abort_strays(hidden: str, is_stray: Callable[[str], bool]) -> None:
    """Uploads whose names have no series, and whose writers may have died before they noted them.

    Raises FileNotFoundError if this export has been stopped.
    """
    url = hidden.rpartition("/")[0]
    strays = [draft for draft in _unfinished(url) if is_stray(draft.name)]
    drafts.opening(hidden)  # So none is of an export that has overtaken this one.
    each(lambda draft: draft.abort(url), strays)


def _has_fixed_name(name: str) -> bool:
    return name.partition("/")[0] in (layout.SUMMARY, layout.PREVIOUS, layout.REPORT)


def _parts(hidden: str, series: str, wanted: Collection[str]) -> list[drafts.Draft]:
    """One draft for each name, also where a second node was asked for it."""
    notes = [note for note in objects.sizes_under(f"{hidden}/{drafts.NOTES}") if note.endswith(drafts.WHOLE)]
    parts = {draft.name: draft for draft in each(drafts.read, notes)}
    drafts.opening(hidden)
    for name in wanted:
        if drafts.in_series(name, series) not in parts:
            raise OSError(f"{name} was written, and is not there")
    return list(parts.values())


def _claim(url: str, hidden: str) -> list[str]:
    """Each claims before it looks, so of two racing exports at most one goes on. Returns those it stops."""
    objects.put(f"{hidden}/{_CLAIM}", b"")
    others = _others(url, hidden, _CLAIM)
    _abort_strays(hidden, lambda name: scratch.is_scratch(name.partition("/")[0]))
    for other in others:
        _stop(other)
    return others


def _others(url: str, hidden: str, latest: str) -> list[str]:
    """The other hidden prefixes, if none of them is publishing. Our `latest` object tells the time."""
    now = objects.written_at(f"{hidden}/{latest}") or 0.0
    tops = {name.partition("/")[0] for name in names_under(url)}
    others = sorted({f"{url}/{top}" for top in tops if scratch.is_scratch(top)} - {hidden})
    for other in others:
        claimed = objects.written_at(claim := f"{other}/{_CLAIM}")
        if claimed and now - claimed < _CLAIM_LASTS_S and not _has_ended(other):
            raise ElasticError(f"{url}: another export is writing there. If it has died, delete {claim}")
    return others


def _has_ended(hidden: str) -> bool:
    try:
        return scratch.has_ended(drafts.opening(hidden).folder)
    except (FileNotFoundError, msgspec.DecodeError) as error:
        return isinstance(error, FileNotFoundError)


class _Publication:
    def __init__(self, hidden: str, series: str) -> None:
        self._url, self._hidden, self._series = hidden.rpartition("/")[0], hidden, series

    def run(self, earlier: Contents, parts: list[drafts.Draft], fixed: dict[str, bytes]) -> bytes:
        """`fixed` has the files whose names are the same in every result. Returns the last mark."""
        kept, names = set(earlier.files.values()), [part.name for part in parts]
        own = sorted({*earlier.own, *names, *fixed})
        held = {name: data for name, data in fixed.items() if name in kept or name == layout.SUMMARY}
        files = {name: name for name in (*names, *fixed) if name not in held}
        mark = msgspec.msgpack.encode(Contents(earlier.files, earlier.held, own, self._series))
        steps = [self._writing({MARK: mark})]
        if summary := earlier.held.get(layout.SUMMARY):
            steps += [[partial(objects.delete_if, f"{self._url}/{layout.SUMMARY}", summary)]]
        steps += [
            self._deleting(set(earlier.own) - kept - {*fixed, *names, layout.SUMMARY}),
            [partial(part.complete, self._url) for part in parts],
        ]
        if layout.SUMMARY in fixed:
            mark = msgspec.msgpack.encode(Contents(files, held, own, self._series))
            steps += [
                self._writing({name: fixed[name] for name in fixed.keys() - held}),
                self._writing({MARK: mark}),
                self._deleting(kept - {*fixed}),
                self._writing({name: held[name] for name in held.keys() - {layout.SUMMARY}}),
                self._writing({layout.SUMMARY: held[layout.SUMMARY]}),
            ]
        else:
            steps += [self._writing({_SUCCESS: b""})]
        for requests in steps:
            each(lambda request: request(), requests)
        return mark

    def _writing(self, files: dict[str, bytes]) -> list[Callable[[], None]]:
        prepared = each(lambda name: drafts.prepare(self._hidden, name, files[name]), files)
        return [partial(draft.complete, self._url, files[draft.name]) for draft in prepared]

    def _deleting(self, names: set[str]) -> list[Callable[[], None]]:
        """A later result may have the same bytes under a fixed name, so they are first made unlike any."""
        tombstone = TOMBSTONE + self._series.encode()

        def delete(name: str) -> None:
            if name in burials:
                burials[name]()
                objects.delete_if(f"{self._url}/{name}", tombstone)
            else:
                objects.delete(f"{self._url}/{name}")

        fixed = dict.fromkeys(filter(_has_fixed_name, names), tombstone)
        burials = dict(zip(fixed, self._writing(fixed), strict=True))
        return [partial(delete, name) for name in names]


def put_report(url: str, page: str, check_unchanged: Callable[[], object] | None = None) -> None:
    """With `check_unchanged` it goes into the result that it describes, and never into a replacement."""
    (parent, _, name), data = url.rpartition("/"), page.encode()
    with explained(url, "cannot write", InputError):
        if objects.is_object(url) and not is_report(content(url)):
            raise InputError(f"{url} exists and is not an earlier report; name a new object for the report")
        if objects.is_prefix(url):
            raise InputError(f"{url} is a prefix; name the report itself, such as {url}/report.html")
        if _PART.search(url) or name == layout.SUMMARY:
            raise InputError(f"{url} is named like a part of a result; name another place for the report")
        if check_unchanged is None:
            _put_once(parent, name, data)
            return
        with _opened(parent, "") as (_, hidden), _unless_stopped(hidden, "an export is replacing it"):
            draft = drafts.prepare(hidden, name, data)
            _others(parent, hidden, drafts.OPEN)  # An export that claims after this aborts the draft.
            check_unchanged()
            draft.complete(parent, data)


def _put_once(parent: str, name: str, data: bytes) -> None:
    draft = drafts.begin(parent, name)
    try:
        draft.filled(parent, data).complete(parent, data)
    except BaseException:
        with contextlib.suppress(OSError, Stalled), objects.patience(_CLEANUP_S):
            draft.abort(parent)
        raise


if __name__ == "__main__":
    objects.has_answered = True  # To the client that left this work, so an outage is waited out.
    discard(sys.argv[1])
