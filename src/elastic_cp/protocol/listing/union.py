"""Which files are the input: every file that any machine has, once. Jobs, sums and clients all ask here."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from elastic_cp.errors import ON_ANY_MACHINE, InputError
from elastic_cp.protocol.core.folders import FolderRecord
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.wording import some
from elastic_cp.protocol.listing.messages import Listing
from elastic_cp.protocol.listing.verdict import Verdict
from elastic_cp.tensor.input import search
from elastic_cp.tensor.source import InputFile


@dataclass(frozen=True)
class Found:
    sources: list[Source]
    manifests: set[search.Manifest]
    unmatched: list[str]
    """The patterns for which no machine has named a file."""
    unknown: list[str]
    """The machines that may hold more."""
    verdict: Verdict

    @property
    def is_open(self) -> bool:
        """Whether there may be more files."""
        return bool(self.unknown or self.verdict.unseen)

    def whole(self) -> list[Source] | None:
        """None while a machine or a mount must be waited for. Raises InputError if waiting would not help."""
        troubles = self.verdict.troubles
        for refusal in self.verdict.refusals:
            raise InputError(refusal)
        for machine in self.waited_for():
            if (trouble := troubles.get(machine)) and not trouble.is_fault:
                others = [each for each in troubles.values() if each.text == trouble.text]
                raise InputError(trouble.text if len(others) > 1 else f"{trouble.text}, on {machine}")
        if self.unmatched and not self.is_open:
            raise InputError(f"{self.unmatched[0]}: no table file is there, {ON_ANY_MACHINE}")
        return None if self.is_open else self.sources

    def waited_for(self) -> list[str]:
        """With those of which any one could show a shared folder."""
        return sorted({*self.unknown, *(self.verdict.troubles if self.verdict.unseen else ())})

    def why(self) -> str:
        """What those machines have said, and what to do, to end a sentence with."""
        troubles = self.verdict.troubles
        said = sorted({troubles[machine].text for machine in self.waited_for() if machine in troubles})
        return f": {some(said, 1)}" * bool(said) + "".join(f" ; {each}" for each in self.verdict.advice[:1])


def of(
    patterns: Sequence[str], answers: Mapping[str, Listing], machines: Collection[str], record: FolderRecord
) -> Found:
    """`answers` are by machine, and `machines` are all that have joined."""
    listings = {machine: answer for machine, answer in answers.items() if not answer.trouble}
    copies: dict[str, dict[str, InputFile]] = defaultdict(dict)
    for machine, listing in listings.items():
        for file in listing.files:
            copies[file.path][machine] = file
    unmatched = search.unmatched(patterns, copies)
    verdict = Verdict(answers, machines, record, unmatched)
    sources = [_source(copies[path], len(answers) - len(verdict.without(path))) for path in sorted(copies)]
    unknown = set(verdict.awaited)
    # Of objects and of a local cluster's files nothing is declared: any machine that finds them shows all.
    settled = {pattern for each in listings.values() for shown in each.folders for pattern in shown.patterns}
    if set(unmatched).difference(settled, *(each.outside for each in answers.values())):
        unknown |= {machine for machine, each in answers.items() if each.trouble and not each.folders}
        unknown |= set(() if answers else machines)
    manifests = {
        each for name in listings.keys() - verdict.troubles.keys() for each in listings[name].manifests
    }
    return Found(sources, manifests, unmatched, sorted(unknown), verdict)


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
