"""Which of a result's modes are hidden, and why."""

from collections.abc import Collection

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.privacy import how_to_show, is_public


def why_hidden(result: ResultFolder, mode: str) -> str | None:
    """None for a mode whose labels may be shown, the earlier result's among them."""
    if mode not in result.exported_modes:
        return "the result does not hold them"
    summary, size = result.summary, result.shape[result.mode_index(mode)]
    if is_public(mode, summary.made_from(mode)[1], size, lambda: result.labels(mode), summary.public):
        return None
    return f"they are private until {how_to_show([mode])} says that they name nobody"


def hidden_modes(result: ResultFolder, hide: Collection[str] = ()) -> dict[str, str]:
    """Each with its reason, in the order of the modes. Those in `hide` are hidden whatever they are."""
    for mode in hide:
        result.mode_index(mode)
    reasons = {
        mode: "they were left out on request" if mode in hide else why_hidden(result, mode)
        for mode in result.modes
    }
    return {mode: reason for mode, reason in reasons.items() if reason}
