"""Takes erased labels out of the paths that a dataset remembers, and keeps the order of those paths.

Rules:
- A salted digest replaces each run of words that is an erased label. An add that lists the same words gets
  them back while it runs, and so knows the files and their exact order.
- A name with a digest begins with a *stand-in*, by which it sorts directly after the name before it. Only the
  words tell the place of a later name that begins alike, so they are sought in the file's folder.
- Dates and short numbers count days and batches. They name a rider only in a folder such as `card=12`.
"""

import glob
import hashlib
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from urllib.parse import unquote

import numpy as np

from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored.erasures import Erased

Change = Callable[[str], str]
"""Of one name in a path."""

DIGEST = re.compile("erased-[0-9a-f]{32}")
_STAND_IN = re.compile(rf"(?s)\A.* \d{{9}} (?=.*{DIGEST.pattern})")
_NAME = re.compile("[^/]*/|[^/]+")
_PATH = re.compile(r"(?<!\S)\S*/\S*")
_WORD = re.compile(r"[^\W_]+")
_NUMBER = re.compile(r"([^\W\d_]{0,4})(\d{5,})(?=([^\W\d_]{0,4}))")
"""With the letters beside it, some of which may belong to the label, as in `cardAB700021v2`."""
_COUNTER = re.compile(r"0*\d{1,4}|(19|20)\d\d(0[1-9]|1[0-2])([0-2]\d|3[01])?")


def names_in(paths: Iterable[str]) -> set[str]:
    return {name for path in paths for name in path.split("/")}


def hider(names: Collection[str], erased: Mapping[str, bytes], salt: bytes) -> Change:
    """It looks only at these names. `erased` has digests by column."""
    found, runs = defaultdict[str, set[str]](set), [(name, run) for name in names for run in _runs(name)]
    labels = [unquote(run) for _, run in runs]
    forms = Labels.from_strings(labels), Labels.from_strings([own.lstrip("0") or own for own in labels])
    for column, listed in erased.items() if runs else ():
        for at in np.flatnonzero(np.logical_or(*map(Erased(listed, salt).among, forms))):
            name, run = runs[at]
            if not _COUNTER.fullmatch(run) or unquote(name).lower() == f"{column.lower()}={run}":
                found[name].add(run)

    return lambda name: replaced(name, found[name], partial(_digest, salt=salt)) if name in found else name


def ids_in(name: str) -> set[str]:
    """Its runs of words that may be a label, whatever their column."""
    return {run for run in _runs(name) if not _COUNTER.fullmatch(run)}


def replaced(text: str, runs: Collection[str], by: Callable[[str], str]) -> str:
    def pattern(run: str) -> str:
        edge = r"\d" if _NUMBER.search(run) else r"[^\W_]"
        return f"(?<!{edge}){re.escape(run)}(?!{edge})"

    return re.sub("|".join(map(pattern, sorted(runs, key=len, reverse=True))), lambda own: by(own[0]), text)


def hidden_in(message: str, erased: Mapping[str, bytes], salt: bytes) -> str:
    """With a star for each erased label in the paths that it names."""
    hide = hider(names_in(_PATH.findall(message)), erased, salt)
    return _PATH.sub(lambda own: DIGEST.sub("*", "/".join(map(hide, own[0].split("/")))), message)


def revealer(names: Iterable[str], salt: bytes) -> Change:
    """Puts back the words that these names have."""
    words = {_digest(run, salt): run for run in {run for name in names for run in _runs(name)}}
    return lambda name: DIGEST.sub(lambda own: words.get(own[0], own[0]), name)


def renamed(paths: Iterable[str], change: Change) -> dict[str, str]:
    """By their old text. A name with a digest sorts after the greatest beside it that these had before."""
    new, greatest = {"": ""}, defaultdict[str, str](str)
    for path in paths:
        folder = ""
        for name in _NAME.findall(path):
            if folder + name not in new:
                own = change(_STAND_IN.sub("", name.removesuffix("/"))) + "/" * name.endswith("/")
                start, *rest = DIGEST.split(own)
                greatest[folder] = max(greatest[folder], start.replace("/", "0"))  # 0 follows the slash.
                stand_in = f"{greatest[folder]} {len(new):09d} " if rest else ""
                new[folder + name] = new[folder] + stand_in + own
            folder += name
    return new


def pattern(path: str) -> str:
    """A glob that finds the file, whichever words are hidden."""
    parts = _between_digests(path)
    return "*".join(map(glob.escape, parts)) if len(parts) > 1 else path


def may_precede(path: str, hidden: str, later: Iterable[str]) -> bool:
    """Whether a path that follows the stand-in could come before the words, which precede the `later`."""
    start, *rest = _between_digests(hidden)
    between = (own for own in later if hidden < own <= path and not DIGEST.search(own))
    return bool(rest) and hidden < path and path.startswith(start) and not any(between)


def _between_digests(path: str) -> list[str]:
    return DIGEST.split("/".join(_STAND_IN.sub("", name) for name in path.split("/")))


def _runs(name: str) -> set[str]:
    """Its words, alone and with those that follow; and what a folder gives its column."""
    words = [own.span() for own in _WORD.finditer(name)]
    runs = {name[start:end] for at, (start, _) in enumerate(words) for _, end in words[at:]}
    for head, number, tail in _NUMBER.findall(name):
        runs |= {
            head[at:] + number + tail[:end] for at in range(len(head) + 1) for end in range(len(tail) + 1)
        }
    return runs | {name, name.partition("=")[2]} - {""}


def _digest(run: str, salt: bytes) -> str:
    label = unquote(run).encode(errors="surrogateescape")
    return "erased-" + hashlib.blake2b(label, digest_size=16, key=salt, person=b"path").hexdigest()
