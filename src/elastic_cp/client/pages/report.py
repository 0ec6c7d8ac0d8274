"""The report: one self-contained HTML page that shows what each component is."""

import copy
from dataclasses import dataclass

import msgspec
import numpy as np

from elastic_cp.client.pages.changes import changes
from elastic_cp.client.pages.coverage import coverage
from elastic_cp.client.pages.index import LEAST_SHARE, index
from elastic_cp.client.pages.profiles import Profile, profiles_by_component, signs_of
from elastic_cp.client.pages.rendering import fit_curve, render
from elastic_cp.client.pages.titles import leaders_of, names_of
from elastic_cp.client.results import label_tables, modes
from elastic_cp.client.results.comparison import LEAST_SIMILARITY, Comparison, compare, with_similarities
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.gaps import gaps
from elastic_cp.client.results.hidden import notes_on_withheld
from elastic_cp.client.results.modes import plural
from elastic_cp.client.results.observed import doubts_of, folding_of
from elastic_cp.client.results.people import maybe_people
from elastic_cp.client.results.privacy import how_to_show
from elastic_cp.client.results.spread import spread_of
from elastic_cp.client.results.summary import LEAST_PREDICTIVE_FIT, Spread
from elastic_cp.model.search.samples import COUNTED
from elastic_cp.protocol.core.records import MOST_EVENTS
from elastic_cp.tensor.labelling.users import HANDFUL

LEAST_ENTRIES = 4
"""Of a label of the long mode. With three, the loss itself prefers wrong patterns."""


@dataclass(frozen=True)
class Component:
    name: str
    """As the factors' columns are named."""
    weight: float
    share: float
    change: float | None
    """In the counts of its earlier pattern."""
    profiles: list[Profile]
    subtracts: bool
    members: int | None
    effective: float | None
    few: str
    """Says that a handful of people make the component."""
    title: str
    mark: str
    """A label that tells it from other components with the same title."""
    leaders: list[tuple[str, float]]
    """The largest label of each mode with its value, without which 6% would pass for most."""
    similarity: float | None
    has_changed: bool

    @property
    def is_shared(self) -> bool:
        """Many take part in it and hardly any mainly, so a count of members would make it look small."""
        return self.members is not None and self.members < HANDFUL <= (self.effective or 0)


def report_page(result: ResultFolder, hidden: dict[str, str]) -> str:
    whole, result = result, copy.copy(result)
    doubts = label_tables.packed(doubts_of(whole))  # An earlier release's are worked out from its dates.
    result.summary = msgspec.structs.replace(whole.summary, doubts=doubts).without_dates_of(hidden)
    summary, shown = with_similarities(result), [mode for mode in result.modes if mode not in hidden]
    compared = {mode: found for mode in shown if (found := compare(result, mode))}
    signs = {mode: signs_of(result, mode) for mode in result.exported_modes}
    by_component = profiles_by_component(result, {mode: signs[mode] for mode in shown}, compared)
    nouns = {mode: modes.plural(result, mode) for mode in result.modes}
    private = maybe_people(result)
    people = private[0] if private and result.nonnegative else None
    spreads = {mode: held for mode in private if (held := spread_of(result, mode))}
    spread = spreads.get(people or "")

    dated = whole.summary.dated_by if whole.summary.dates else None
    shares, changed = _shares(summary.weights), changes(whole, result.summary, list(compared.values()))
    names = names_of(by_component, are_shares=result.nonnegative)
    components = []
    for number, name in enumerate(result.components):
        own = by_component[number]
        sign = np.prod([each[number] for each in signs.values()]) * np.sign(summary.weights[number])
        component = Component(
            name=name,
            weight=summary.weights[number],
            share=shares[number],
            change=changed.by_component.get(name) if changed else None,
            profiles=own,
            subtracts=bool(sign < 0) and not summary.omitted_modes,
            members=spread.members[number] if spread and spread.members and spread.member_share else None,
            effective=spread.effective[number] if spread else None,
            few="; ".join(filter(None, (_few(each, number, nouns[mode]) for mode, each in spreads.items()))),
            similarity=summary.similarities[number] if summary.similarities else None,
            has_changed=number in summary.changed_components,
            title=names[number][0],
            mark=names[number][1],
            leaders=leaders_of(own),
        )
        components.append(component)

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
        is_filled=_is_filled(whole),
        unobserved=gaps(whole, doubts_of(whole), (), hidden),
        left_out=_left_out(whole, hidden, compared),
        is_sampled=summary.nnz > COUNTED,
        coverage=coverage(result, shown, whole.summary.dates),
        filters=list(dict.fromkeys(map(str, summary.filters_without(hidden)))),
        indexes=[index(result, each.mode) for each in by_component[0] if each.kind == "top"],
        least_predictive_fit=LEAST_PREDICTIVE_FIT,
        least_similarity=LEAST_SIMILARITY,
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


def _is_filled(result: ResultFolder) -> bool:
    return folding_of(result.summary) is not None or any(doubts_of(result).values())


def _left_out(
    result: ResultFolder, hidden: dict[str, str], compared: dict[str, Comparison]
) -> dict[str, list[str]]:
    """By period: what it did not observe, and the other may have."""
    if (origin := result.summary.warm_start) is None:
        return {}
    pairs = list(zip(result.summary.weekdays, origin.weekdays, strict=False))
    now, before = [own or not old for own, old in pairs], [old or not own for own, old in pairs]
    earlier = label_tables.unpacked(origin.doubts)
    for mode in (mode for mode, own in compared.items() if mode in earlier and not own.are_all_new):
        kept = compared[mode].compared_labels()
        earlier[mode] = {label: doubt for label, doubt in earlier[mode].items() if label not in kept}
    found = {
        "this period": gaps(result, doubts_of(result), now, hidden),
        "the earlier period": gaps(result, earlier, before, hidden),
    }
    withheld = (mode for mode in compared if mode in origin.withheld_parts)
    found["the earlier period"] += [f"the {plural(result, mode)} that strip withheld" for mode in withheld]
    return {period: names for period, names in found.items() if names}


def _few(spread: Spread, number: int, noun: str) -> str | None:
    count, share = spread.heavy[number] if spread.heavy else (0, 0.0)
    if share >= 1 / 3:
        return f"{share:.0%} of it is {count} of the {noun}"
    is_few = 0 < spread.effective[number] < HANDFUL
    return f"as concentrated as {spread.effective[number]:.0f} of the {noun}" if is_few else None


def _shares(weights: list[float]) -> list[float]:
    sizes = np.abs(weights)
    return [float(share) for share in sizes / (sizes.sum() or 1.0)]
