"""Which files are the input, from the machines' answers. Jobs, sums and clients all decide it here.

The input is every file that any machine has, each counted once. A machine that is silent or cannot tell may
hold more, so nothing is decided without it, unless the others show that the input lies in a shared place.
A machine that has nothing there shows that not all share it. One computer's own disk, however many machines
see it, is shared only with those that had it too. An error on a file that the others list shows sharing.
A server's folder is not shared with a machine that had a disk of its own there. A disk that is not mounted is
waited for, unless it is where the others see one shared folder. Neither is excused if the machine's note
shows that it had something else there than they have.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Mounts, Source
from elastic_cp.protocol.epochs.view import some
from elastic_cp.protocol.listing.late_mounts import lacked_with
from elastic_cp.protocol.listing.messages import Listing, Trouble
from elastic_cp.tensor.input import search, whereabouts
from elastic_cp.tensor.input.access import is_within
from elastic_cp.tensor.source import InputFile

_ANOTHER_SERVER = "{} had another server mounted there than the others, or the same by another name"


@dataclass(frozen=True)
class Census:
    sources: list[Source]
    unmatched: list[str]
    """The patterns for which no machine has named a file."""
    unknown: list[str]
    """The machines that may hold more."""
    troubles: dict[str, Trouble]
    """By machine, also of those that the input can do without."""
    bare: frozenset[str] = frozenset()
    """The machines that do not see the input, although its files are recorded as being on all."""
    doubts: dict[str, str] = field(default_factory=dict)
    """By machine, why it is not taken to share the others' server."""
    manifests: set[search.Manifest] = field(default_factory=set)

    def whole(self) -> list[Source] | None:
        """None while a machine must be waited for. Raises InputError if waiting would not help."""
        for machine in self.unknown:
            if (trouble := self.troubles.get(machine)) and not trouble.is_fault:
                others = [each for each in self.troubles.values() if each.text == trouble.text]
                raise InputError(trouble.text if len(others) > 1 else f"{trouble.text}, on {machine}")
        if self.unmatched and not self.unknown:
            raise InputError(f"{self.unmatched[0]}: no table file is there, on any machine of the cluster")
        return None if self.unknown else self.sources

    def why(self) -> str:
        """What the unknown machines have said, to end a sentence with."""
        said = {self.troubles[machine].text for machine in self.unknown if machine in self.troubles}
        doubts = [self.doubts[machine] for machine in self.unknown if machine in self.doubts]
        return "".join(f": {some(sorted(texts), 1)}" for texts in (said, doubts) if texts)


def take(
    patterns: Sequence[str],
    answers: Mapping[str, Listing],
    known: Sequence[Member],
    notes: Mapping[str, Mounts] | None = None,
) -> Census:
    """`answers` and `notes` are by machine."""
    noted, doubts = defaultdict(Mounts, notes or {}), dict[str, str]()
    troubles = {machine: answer.trouble for machine, answer in answers.items() if answer.trouble}
    listings = {machine: answer for machine, answer in answers.items() if not answer.trouble}
    bare = _without_the_mount(listings)
    listings = {machine: listing for machine, listing in listings.items() if machine not in bare}
    copies: dict[str, dict[str, InputFile]] = defaultdict(dict)
    for machine, listing in listings.items():
        for file in listing.files:
            copies[file.path][machine] = file
    sources = [_source(copies[path], len(listings)) for path in sorted(copies)]
    searched = [pattern for pattern in patterns if pattern not in copies]
    unmatched = search.unmatched(patterns, copies)

    outside = {pattern for answer in answers.values() for pattern in answer.outside}
    are_alike = (
        len(listings) > 1
        and outside.issuperset(unmatched)
        and all(source.machines is None for source in sources)
    )
    open_ended = [pattern for pattern in searched if not (pattern in outside or objects.is_url(pattern))]
    places = [listing.whereabouts for listing in listings.values()]
    disks = {node.machine: node.disks for node in known}
    for node in known:
        if (note := noted[node.machine]).incarnation == node.incarnation:
            disks[node.machine] = _with_links(disks[node.machine], note, open_ended)

    def is_among(theirs: Iterable[Listing], machine: str, *had: str | None) -> bool:
        """A mount that the machine has never seen held none of its files."""
        other = set(filter(None, had)).difference(*(each.sources for each in theirs))
        if any(map(whereabouts.is_a_server, other)):
            doubts[machine] = _ANOTHER_SERVER.format(machine)
        return not other

    def was_theirs(theirs: Iterable[Listing], machine: str, missing: Trouble) -> bool:
        lacked = lacked_with(noted[machine], missing.point)
        return is_among(theirs, machine, lacked.get(missing.point), *whereabouts.reached(lacked, searched))

    def is_behind_its_link(machine: str, theirs: Iterable[Listing]) -> bool:
        """Its listing ended at the link, so nothing beside that may be left to search."""
        if not (broken := troubles.get(machine)) or not broken.point:
            return False
        is_all = not any(whereabouts.reached(dict(disks.get(machine, ())) | {broken.path: ""}, open_ended))
        is_found = any(is_within(path, broken.path) for path in copies)
        return is_all and is_found and was_theirs(theirs, machine, broken)

    def has_no_more(machine: str) -> bool:
        if not are_alike or not open_ended:
            return are_alike
        if not whereabouts.are_one(places):
            return False
        if machine in troubles and troubles[machine].path in copies:
            return True
        if bare:
            return False
        served = {name: each for name, each in listings.items() if not each.whereabouts.disk}
        if sharers := [each.disks or disks.get(name, ()) for name, each in served.items()]:
            had = whereabouts.reached(noted[machine].servers, open_ended)
            return is_among(served.values(), machine, *had) and (
                is_behind_its_link(machine, served.values())
                or not whereabouts.has_a_disk_instead(disks.get(machine, ()), sharers, open_ended)
            )
        return any(
            whereabouts.have_same_disks(disks.get(machine, ()), disks.get(other, ()), open_ended)
            for other in listings
        )

    def is_of_its_own(path: str) -> bool:
        return bool(search.matching(patterns, [path])) and not any(is_within(each, path) for each in copies)

    unknown = {name for name, each in troubles.items() if not has_no_more(name) or is_of_its_own(each.path)}
    if not (listings and placement.share_a_host(known)):
        unknown |= {machine for machine in disks.keys() - answers.keys() if not has_no_more(machine)}
    lacking = _unmounted(answers, was_theirs) if searched else {}
    return Census(
        sources,
        unmatched,
        sorted({*unknown, *lacking}),
        troubles | lacking,
        bare,
        doubts,
        {each for answer in answers.values() for each in answer.manifests},
    )


def _with_links(disks: whereabouts.Disks, note: Mounts, patterns: Sequence[str]) -> whereabouts.Disks:
    """The table has room for few links to servers. The note has the others, by which the patterns may go."""
    links = note.servers.keys() - note.sources.keys()
    taken = {link: "" for link in links if any(is_within(pattern, link) for pattern in patterns)}
    return tuple(sorted((taken | dict(disks)).items()))


def _unmounted(
    answers: Mapping[str, Listing], was_theirs: Callable[[Iterable[Listing], str, Trouble], bool]
) -> dict[str, Trouble]:
    """By machine, the missing disks that are not just their way to the others' shared folder."""
    others = [answer for answer in answers.values() if answer.files and not answer.unmounted]
    is_shared = whereabouts.are_one(each.whereabouts for each in others) and (
        len(others) > 1 or not others[0].whereabouts.disk
    )
    shared = others[0].files if is_shared else ()
    return {
        machine: trouble
        for machine, answer in answers.items()
        for trouble in answer.unmounted
        if not any(is_within(file.path, trouble.path) for file in shared)
        or not was_theirs(others, machine, trouble)
    }


def _without_the_mount(listings: Mapping[str, Listing]) -> frozenset[str]:
    """The few machines that have nothing where most see one shared folder."""
    having = [listing for listing in listings.values() if listing.files]
    if not len(listings) / 2 < len(having) < len(listings):
        return frozenset()
    is_one = all(each.files == having[0].files for each in having)
    if not is_one or not whereabouts.are_one(each.whereabouts for each in having):
        return frozenset()
    return frozenset(machine for machine, listing in listings.items() if not listing.files)


def _source(copies: dict[str, InputFile], machines: int) -> Source:
    (machine, file), *others = copies.items()
    for other_machine, other in others:
        if replace(other, mtime_ns=file.mtime_ns) != file:
            raise differs(file.path, machine, other_machine)
    if len(copies) == machines and all(other == file for _, other in others):
        return Source(file)
    return Source(file, {machine: copy.mtime_ns for machine, copy in copies.items()})


def differs(path: str, here: str, there: str, advice: str = "") -> InputError:
    return InputError(
        f"{path} differs between {here} and {there}. If it is being written, wait; "
        f"if they are different parts of the input, give them different names{advice}"
    )
