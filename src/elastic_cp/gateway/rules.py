"""Which token may make which call, with which arguments. Whatever is not listed here is refused.

A new method of `Cluster`, `Job` or `Dataset`, or a new `forwarded` function, needs a line in `RULES`.
A new option reaches tokens that see private labels by itself, unless it can name a file: see `wire.KINDS`.
Other tokens get it once it is listed here, so list it only if no value of it can single out riders.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

from elastic_cp.client.remote import wire
from elastic_cp.errors import Forbidden
from elastic_cp.protocol.core.tokens import Role, Token


class Rule(NamedTuple):
    role: Role
    open: tuple[str, ...] | None = ()
    """The arguments for a token that sees no private labels. None if such a token may not make the call."""
    is_audited: bool = False
    is_of_own_jobs: bool = False
    """Unless an operator makes it."""
    writes_rows: bool = False
    """Other arguments than the `open` ones give riders' rows, even of the caller's own files."""
    reads_uploads_here: bool = False
    """It has the nodes read only what they see already, so the gateway reads a client's files itself."""


_ALWAYS = ("stall_timeout", "upload", "submitter", "began")
_PERIOD = ("since", "until", "closed")
_QUESTION = ("result", "data", *_PERIOD, "read_alike")
_READING = (*_PERIOD, "modes", "where", "public", "day_starts", "week_starts", "timezone", "count_rows")
_FIT = (
    *("data", "rank", "warm_start", *_READING, "read_alike", "loss", "ridge", "seed", "time_limit", "name"),
    *("lookup", "names"),
    *("method", "grid", "partition", "period", "batch", "pull", "owners"),
)
_OF_OPERATORS = ("priority", "nodes", "memory", "memory_bytes")
_CHANGE = Rule("operator", is_audited=True)

RULES = {
    wire.HELLO: Rule("viewer"),
    "cluster.wait_for_ledger": Rule("viewer"),
    "cluster.job": Rule("viewer", ("id",)),
    "cluster.jobs": Rule("viewer"),
    "cluster.overview": Rule("viewer"),
    "cluster.survey": Rule("viewer"),
    "cluster.nodes": Rule("viewer"),
    "cluster.machines": Rule("viewer"),
    "cluster.datasets": Rule("viewer"),
    "dataset.show": Rule("viewer"),
    "job.status": Rule("viewer"),
    "job.wait": Rule("viewer"),
    "job.versions": Rule("viewer"),
    "job.logs": Rule("viewer"),
    "job.export": Rule("viewer", ("out", "version", "omit"), is_audited=True),
    "job.trace": Rule("viewer", None, is_audited=True),
    "cluster.submit": Rule("analyst", _FIT, is_audited=True),
    "cluster.delete": Rule("analyst", ("id", "more"), is_audited=True, is_of_own_jobs=True),
    "cluster.delete_older_than": Rule("analyst", ("age", "mine"), is_audited=True, is_of_own_jobs=True),
    "job.cancel": Rule("analyst", is_audited=True, is_of_own_jobs=True),
    "job.restart": Rule("analyst", is_audited=True, is_of_own_jobs=True),
    "job.delete": Rule("analyst", is_audited=True, is_of_own_jobs=True),
    "inspect": Rule(
        "analyst", ("data", "rank", "loss", "modes", "lookup", "public", *_PERIOD), is_audited=True
    ),
    "changes": Rule("analyst", (*_QUESTION, "by", "lookup", "out"), is_audited=True),
    "score": Rule("analyst", (*_QUESTION, "time_limit"), is_audited=True),
    "anomalies": Rule(
        "analyst", (*_QUESTION, "by", "baselines", "lookup"), is_audited=True, reads_uploads_here=True
    ),
    "expected": Rule("analyst", None, is_audited=True, reads_uploads_here=True),
    "assign": Rule("analyst", (*_QUESTION, "summary", "mode"), writes_rows=True, is_audited=True),
    "verify": Rule("analyst", None, is_audited=True),
    "cluster.timings": Rule("operator"),
    "cluster.tokens": Rule("operator"),
    **dict.fromkeys(
        ("cluster.add_token", "cluster.revoke_token", "cluster.drain", "cluster.forget"), _CHANGE
    ),
    **dict.fromkeys(("cluster.refresh", "cluster.keep_dataset_files"), _CHANGE),
    **{f"dataset.{name}": _CHANGE for name in ("add", "drop", "unload", "erase", "reopen", "delete")},
}


def admit(token: Token, name: str) -> Rule:
    if (rule := RULES.get(name)) is None:
        raise Forbidden(f"a gateway does not offer {name[:100]!r}; it needs the cluster's own file and keys")
    if not token.has_role(rule.role):
        raise Forbidden(f"{_spoken(name)} needs an {rule.role}'s token, and {token.name} is {_a(token.role)}")
    if rule.open is None and not token.sees_labels:
        raise needs_labels(_spoken(name))
    return rule


def admitted_arguments(token: Token, rule: Rule, given: Mapping[str, Any]) -> dict[str, Any]:
    """A command also passes the options that were not given, as empty values. Those may be left out."""
    if given.get("submitter", token.name) != token.name:
        raise Forbidden(f"a token's jobs are submitted under its own name, {token.name}; omit --submitter")
    if token.role == "operator":
        return dict(given)
    for name in filter(given.get, _OF_OPERATORS):
        raise Forbidden(f"{flag(name)} needs an operator's token, and {token.name} is {_a(token.role)}")
    if token.sees_labels or (reads_only_own_files(given) and not rule.writes_rows):
        return dict(given)
    kept = {name: value for name, value in given.items() if name in (*(rule.open or ()), *_ALWAYS)}
    for name in filter(given.get, given.keys() - kept.keys()):
        raise needs_labels(flag(name))
    return kept


def reads_only_own_files(given: Mapping[str, Any]) -> bool:
    """Then no option can tell its caller anything of riders that is not in those files."""
    inputs = [value for name, value in given.items() if wire.KINDS.get(name) == "input"]
    return bool(inputs) and all(isinstance(each, dict) and each.get("is_sent") is True for each in inputs)


def needs_labels(what: str) -> Forbidden:
    return Forbidden(f"{what} may show riders, so it needs a token that was made with --private-labels")


def flag(name: str) -> str:
    return "--" + name[:100].replace("_", "-")


def _spoken(name: str) -> str:
    return "`" + name.removeprefix("cluster.").removeprefix("job.").replace(".", " ") + "`"


def _a(role: Role) -> str:
    return f"a {role}" if role == "viewer" else f"an {role}"
