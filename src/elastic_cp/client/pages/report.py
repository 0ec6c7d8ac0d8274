"""The report: one self-contained HTML page that shows what each component is."""

import copy
from dataclasses import dataclass

import msgspec
import numpy as np

from elastic_cp.client.pages.changes import MOST_NAMES, changes
from elastic_cp.client.pages.coverage import coverage
from elastic_cp.client.pages.html_pages import fit_curve, render
from elastic_cp.client.pages.index import LEAST_SHARE, index
from elastic_cp.client.pages.outages import outages
from elastic_cp.client.pages.profiles import Profile, profiles_by_component, signs_of
from elastic_cp.client.pages.titles import leaders_of, names_of
from elastic_cp.client.results import label_tables, modes
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.gaps import gaps
from elastic_cp.client.results.hidden import notes_on_withheld
from elastic_cp.client.results.imputed_shares import LEAST_FILLED, Filling
from elastic_cp.client.results.layout import OWN
from elastic_cp.client.results.observed import doubts_of
from elastic_cp.client.results.people import maybe_people
from elastic_cp.client.results.privacy import how_to_show
from elastic_cp.client.results.spread import spread_of
from elastic_cp.client.results.summary import LEAST_PREDICTIVE_FIT, Change, Spread
from elastic_cp.protocol.core.records import MOST_EVENTS
from elastic_cp.tensor.labelling.users import HANDFUL, SHOWN_BY_NAME

LEAST_ENTRIES = 4
"""Of a label of the long mode. With three, the loss itself prefers wrong patterns."""


@dataclass(frozen=True)
class Component:
    name: str
    """As the factors' columns are named."""
    weight: float
    share: float
    filled: float
    """The part of its weight that was not observed."""
    change: Change | None
    profiles: list[Profile]
    subtracts: bool
    members: int | None
    effective: float | None
    few: str
    """Says that a handful of people make the component."""
    title: str
    mark: str
    """A label that tells it from other components with the same title."""
    leaders: list[tuple[str, float, float]]
    """The largest label of each mode with its value, without which 6% would pass for most."""
    has_changed: bool

    @property
    def is_shared(self) -> bool:
        """Many take part in it and hardly any mainly, so a count of members would make it look small."""
        return self.members is not None and self.members < HANDFUL <= (self.effective or 0)


def report_page(result: ResultFolder, hidden: dict[str, str], source: ResultFolder | None = None) -> str:
    """The `source` of a stripped copy gives the outages and the observed counts, which the copy may lack."""
    whole, source, result = result, source or result, copy.copy(result)
    doubts = label_tables.packed(doubts_of(whole))  # An earlier release's are worked out from its dates.
    result.summary = msgspec.structs.replace(whole.summary, doubts=doubts).without_dates_of(hidden)
    summary, shown = result.summary, [mode for mode in result.modes if mode not in hidden]
    filling = Filling(whole)
    signs = {mode: signs_of(result, mode) for mode in result.exported_modes}
    by_component = profiles_by_component(result, {mode: signs[mode] for mode in shown}, filling)
    nouns = {mode: modes.plural(result, mode) for mode in result.modes}
    private = maybe_people(result)
    people = private[0] if private and result.nonnegative else None
    spreads = {mode: held for mode in private if (held := spread_of(result, mode))}
    spread = spreads.get(people or "")

    dated = whole.summary.dated_by if whole.summary.dates else None
    shares, changed = _shares(summary.weights), changes(source, summary, hidden)
    names = names_of(by_component, summary.component_names, are_shares=result.nonnegative)
    components = []
    for number, name in enumerate(result.components):
        own = by_component[number]
        sign = np.prod([each[number] for each in signs.values()]) * np.sign(summary.weights[number])
        component = Component(
            name=name,
            weight=summary.weights[number],
            share=shares[number],
            filled=float(filling.by_component[number]),
            change=summary.changes[number] if changed and changed.total and summary.changes else None,
            profiles=own,
            subtracts=bool(sign < 0) and not summary.omitted_modes,
            members=spread.members[number] if spread and spread.members and spread.member_share else None,
            effective=spread.effective[number] if spread else None,
            few="; ".join(filter(None, (_few(each, number, nouns[mode]) for mode, each in spreads.items()))),
            has_changed=number in summary.changed_components,
            title=names[number][0],
            mark=names[number][1],
            leaders=leaders_of(own),
        )
        components.append(component)

    sums = source.sums(OWN)
    sums = sums and sums.without(hidden)
    return render(
        "report.html",
        summary=summary,
        previous=summary.warm_start,
        components=sorted(components, key=lambda component: -component.share),
        by_name={component.name: component for component in components},
        shares=result.nonnegative,
        unit=modes.unit(result),
        people=nouns[people] if people and spread else None,
        changes=changed,
        is_filled=filling.is_any,
        least_filled=LEAST_FILLED,
        outages=outages(source, hidden, shows_dates=bool(summary.dates)),
        most_names=MOST_NAMES,
        unobserved=gaps(whole, doubts_of(whole), (), hidden),
        coverage=coverage(result, shown, whole.summary.dates),
        filters=list(dict.fromkeys(map(str, summary.filters_without(hidden)))),
        indexes=[index(whole, each.mode, sums, filling) for each in by_component[0] if _has_an_index(each)],
        least_predictive_fit=LEAST_PREDICTIVE_FIT,
        least_share=LEAST_SHARE,
        member_share=spread and spread.member_share,
        hidden=hidden,
        withheld=notes_on_withheld(result, hidden),
        to_show_dates=how_to_show([dated]) if dated and dated in shown and not summary.dates else None,
        entries_each=summary.nnz / max(result.shape),
        least_entries=LEAST_ENTRIES,
        long_noun=nouns[result.modes[int(np.argmax(result.shape))]],
        curve=fit_curve([(saved.version, saved.seconds, saved.fit) for saved in summary.history]),
        failures=[event for event in summary.events_without_paths() if event.kind == "failure"],
        most_events=MOST_EVENTS,
        days=modes.DAYS,
    )


def _has_an_index(profile: Profile) -> bool:
    """A few places get one too, for their busiest hours."""
    return profile.kind == "top" or (
        profile.kind == "mix" and profile.mode.lower() in {*SHOWN_BY_NAME} - {"fare"}
    )


def _few(spread: Spread, number: int, noun: str) -> str | None:
    count, share = spread.heavy[number] if spread.heavy else (0, 0.0)
    if share >= 1 / 3:
        return f"{share:.0%} of it is {count} of the {noun}"
    is_few = 0 < spread.effective[number] < HANDFUL
    return f"as concentrated as {spread.effective[number]:.0f} of the {noun}" if is_few else None


def _shares(weights: list[float]) -> list[float]:
    sizes = np.abs(weights)
    return [float(share) for share in sizes / (sizes.sum() or 1.0)]
