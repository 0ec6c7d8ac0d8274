"""Whether the machines' answers cover the data folders. It follows from what was declared, by two rules.

A local folder needs every machine that is named for it, each with the stamp that it had before.
A shared folder needs one machine that shows its stamp, and no machine that has other files there.

A folder that was never said to be shared, or that the machines show not to be, needs every machine.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from elastic_cp.protocol.core.folders import ALL, Finding, FolderRecord
from elastic_cp.protocol.core.wording import some
from elastic_cp.protocol.listing import advice
from elastic_cp.protocol.listing.messages import Listing, Shown, Trouble
from elastic_cp.tensor.input import folder_stamps


class _Share:
    """What the machines show under the name of one shared folder."""

    def __init__(self, shown: Mapping[str, Shown], whole: Collection[str], recorded: str) -> None:
        """`whole` are the machines whose listings met no trouble."""
        listed = {machine: each for machine, each in shown.items() if machine in whole}
        ids = {each.stamp.id for each in shown.values()} - {""}
        self.told = max(shown.values(), key=lambda each: (each.marker, each.folder.id, each.is_hidden))
        """The answer with the fullest declaration, in case the machines' cluster files differ."""
        first = min(ids) if len(ids) == 1 else ""
        self.id = folder_stamps.MARKED if self.told.marker else recorded or self.told.folder.id or first
        """There is none while the folder is empty or read-only, or the machines have stamped several."""
        self.has_rivals = bool(ids) and not self.id
        self.having = {machine for machine, each in listed.items() if each.files or each.links}
        self.empty = {machine for machine, each in listed.items() if each.stamp.is_empty}
        with_id = {machine for machine, each in listed.items() if _has(each, self.id)}
        self.sharers = with_id if self.id else self.having or with_id
        self.strangers = self.having - self.sharers
        stamps = {listed[machine].stamp for machine in self.sharers | self.having}
        self.is_one = len(stamps) == 1 and bool(self.id and self.sharers)
        """Whether all that have files show the stamp itself, and none a copy."""


class Verdict:
    def __init__(
        self,
        answers: Mapping[str, Listing],
        machines: Collection[str],
        record: FolderRecord,
        unmatched: Collection[str] = (),
    ) -> None:
        """`answers` are by machine, and `machines` are all that have joined."""
        self.awaited = set[str]()
        """The machines that may hold files of their own, and have not shown them."""
        self.unseen = dict[str, Shown]()
        """The shared folders that no machine can list, each with the stamp that it should have."""
        self.troubles = {machine: answer.trouble for machine, answer in answers.items() if answer.trouble}
        """By machine, also of those that the input can do without."""
        self.behind_links = set[str]()
        """The machines whose listings ended at a link into a folder that they lack."""
        self._blind = dict[str, set[str]]()
        self.refusals, self.advice = list[str](), list[str]()
        self.reached = dict[str, set[str]]()
        """By folder, the patterns that lead there, less those that some of its machines cannot follow."""
        self.findings = dict[str, Finding]()
        """What the ledger should now hold."""
        self._answers, self.record, self._unmatched = answers, record, set(unmatched)
        self._machines, self._listed = {*machines, *answers}, answers.keys() - self.troubles.keys()
        self._unlisted = set(self.troubles)
        self._paths = {file.path for answer in answers.values() for file in answer.files}
        self._lacks: dict[str, str] = {}
        self._named = set[str]()
        self._disks: dict[str, list[tuple[Shown, str]]] = defaultdict(list)
        """By machine, the local folders that it lacks, each with its stamp."""

        folders: dict[str, dict[str, Shown]] = defaultdict(dict)
        for machine, answer in answers.items():
            for each in answer.folders:
                folders[each.folder.path][machine] = each
        for path, shown in sorted(folders.items()):
            finding, self.reached[path] = record.findings.get(path, Finding()), _patterns(shown)
            if on := {name for folder in {each.folder for each in shown.values()} for name in folder.on}:
                self.findings[path] = self._judge_local(path, on, shown, finding)
            else:
                self.findings[path] = self._judge_shared(path, shown, finding)
        if any(each.links for shown in folders.values() for each in shown.values()):
            # A machine's own files may lie behind a shared folder that it lacks, or in it.
            for machine in self._named & self._lacks.keys():
                self._await_mount(machine, self._lacks[machine])
        for machine, (first, *others) in self._disks.items():
            if others and self.troubles[machine].text == (text := advice.lacks(*first, [machine])):
                paths = ", ".join(each.folder.path for each, _ in (first, *others))
                self.troubles[machine] = Trouble(f"{machine} lacks {paths}. {text}")

    def without(self, file: str) -> set[str]:
        """The machines that cannot tell, or lack the shared folder in which the file lies."""
        return self._unlisted.union(self._blind.get(file, ()))

    def _judge_local(self, path: str, on: set[str], shown: Mapping[str, Shown], finding: Finding) -> Finding:
        on = on - set(self.record.forgotten).difference(self._machines)
        ids, is_searched = dict(finding.ids), self._is_searched(shown)
        if is_searched:
            self._named |= on
            self.awaited |= on - self._listed
            self._require_reached(path, on & self._listed, shown)
            if never := sorted(on - self._machines):
                self.advice.append(
                    f"{path} is declared on {some(never)}, which never joined. "
                    f"If that is a mistake, run: {advice.as_local(path, on.difference(never))}"
                )
        for machine, each in shown.items():
            if machine not in on or not (is_searched or each.files):
                continue
            if each.stamp.id and not each.marker:
                ids.setdefault(machine, each.stamp.id)
            if wanted := folder_stamps.MARKED if each.marker else ids.get(machine):
                if each.stamp.id != wanted:
                    self._await_disk(machine, each, wanted)
            elif each.stamp.is_empty or (each.point and not each.is_mounted):
                if not each.is_mounted:
                    self._await_disk(machine, each, "")
            elif machine in self._listed:
                self.refusals.append(advice.unstamped(path, [machine]))
        theirs = {file for machine in on & shown.keys() for file in self._files(machine, shown)}
        if more := sorted(name for name in shown.keys() - on if not theirs >= self._files(name, shown)):
            self.refusals.append(
                f"{some(more)} has files of its own in {path}, which is not declared on it. "
                f"Remove them, or run: {advice.as_local(path, [*on, *more])}"
            )
        return replace(finding, ids=ids)

    def _require_reached(self, path: str, on: set[str], shown: Mapping[str, Shown]) -> None:
        """A name from outside the data folders, such as a link, may mean nothing on the other machines."""
        whole = {machine: each for machine, each in shown.items() if machine in self._listed}
        for pattern in sorted(_patterns(whole) - self._paths - self._unmatched):
            if astray := [m for m in on if all(pattern not in f.patterns for f in self._answers[m].folders)]:
                self.reached[path].remove(pattern)
                self.refusals.append(advice.out_of_reach(pattern, path, astray))

    def _judge_shared(self, path: str, shown: Mapping[str, Shown], finding: Finding) -> Finding:
        share = _Share(shown, self._listed, finding.ids.get(ALL, ""))
        if share.id and not share.told.marker:
            finding = replace(finding, ids=finding.ids | {ALL: share.id})
        contents = {(self._files(name, shown), shown[name].links) for name in share.sharers | share.having}
        # Machines that show the very same stamp can differ only by files that came while they listed.
        if (len(contents) > 1 and not share.is_one) or (share.has_rivals and len(share.having) == 1):
            odd = sorted(share.strangers or share.sharers)
            self.refusals.append(advice.different(path, self._machines, odd))
            self.awaited |= self._machines - self._listed
            return replace(finding, strangers=tuple(sorted({*finding.strangers, *odd})))
        finding = replace(finding, had_input=finding.had_input or bool(share.having))
        self._require_seen(path, share, shown, had_input=finding.had_input)

        is_assumed, is_a_mount = share.told.folder.is_assumed, bool(share.told.point)
        if is_assumed:
            is_proven = share.is_one and share.sharers >= self._machines
        else:  # The word was given for the folder above a mount, which may yet be each machine's own disk.
            is_proven = is_a_mount and not share.has_rivals
        is_proven = finding.is_proven or (is_proven and len(share.sharers) > 1)
        is_shared = is_proven or not (is_assumed or is_a_mount)
        strangers = set(finding.strangers).union(share.strangers if share.sharers else ())
        if share.is_one or not (share.id or share.has_rivals):
            strangers -= share.sharers
        if is_shared and len(contents) <= 1 and not (share.strangers or share.has_rivals):
            doubted = (strangers & self._machines) - self._listed
        else:
            doubted = self._machines - (share.sharers | share.having if share.having else self._listed)
        if doubted and self._is_searched(shown):
            self.awaited |= doubted
            self.advice.append(advice.in_doubt(path, is_shared, self._machines))
        return replace(finding, strangers=tuple(sorted(strangers)), is_proven=is_proven)

    def _require_seen(self, path: str, share: _Share, shown: Mapping[str, Shown], *, had_input: bool) -> None:
        """Passes over the machines that lack a shared folder, if another has it."""
        is_seen = bool(share.sharers)
        is_bare = share.told.point and not (share.id or any(each.is_mounted for each in shown.values()))
        if is_bare:
            is_seen = False
        elif not share.id and len(share.having) == 1 < len(self._machines):  # Nobody else vouches for it.
            is_seen = False
            self.advice.append(advice.unstamped(path, share.having))
        is_new = not (share.id or share.sharers or had_input) and bool(share.empty)
        is_hidden = any(each.trouble and each.trouble.is_fault for each in self._answers.values())
        is_nowhere = self._unmatched >= _patterns(shown) and not (is_hidden or share.told.is_hidden)
        if is_new and (is_nowhere or any(each.is_mounted for each in shown.values())):
            return  # It is rightly empty, or else the patterns are refused for having no files.
        if not is_seen:
            self.unseen[path] = replace(share.told, stamp=folder_stamps.Stamp(share.id))
        lacking = {name for name, each in shown.items() if is_bare or not _has(each, share.id)}
        lacking -= share.having if is_seen else set()
        text = advice.lacks(share.told, share.id, sorted(lacking))
        if share.sharers:  # A second stamp would only make another folder pass for theirs.
            text = f"{path} is not mounted on {some(sorted(lacking))}"
        self._lacks |= dict.fromkeys(lacking, text)
        for machine in lacking if share.having or not is_seen else ():
            self._blame(machine, text)
        files = {file for name in share.having for file in self._files(name, shown)}
        self._blind |= dict.fromkeys(files, lacking - share.having)

    def _is_searched(self, shown: Mapping[str, Shown]) -> bool:
        """No machine can add to files that were named one by one, and have all been found."""
        return not self._paths >= _patterns(shown)

    def _files(self, machine: str, shown: Mapping[str, Shown]) -> frozenset[str]:
        return frozenset(self._answers[machine].files[index].path for index in shown[machine].files)

    def _await_disk(self, machine: str, shown: Shown, wanted: str) -> None:
        self._disks[machine].append((shown, wanted))
        self._await_mount(machine, advice.lacks(shown, wanted, [machine]))

    def _await_mount(self, machine: str, text: str) -> None:
        self.awaited.add(machine)
        self._blame(machine, text)

    def _blame(self, machine: str, text: str) -> None:
        if self.troubles.setdefault(machine, Trouble(text)).is_broken_link:
            self.troubles[machine] = Trouble(text)
            self.behind_links.add(machine)


def _patterns(shown: Mapping[str, Shown]) -> set[str]:
    return {pattern for each in shown.values() for pattern in each.patterns}


def _has(shown: Shown, wanted: str) -> bool:
    return shown.stamp.id == wanted if wanted else not shown.stamp.is_empty
