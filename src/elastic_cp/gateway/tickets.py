"""A call that changes something takes effect once, on what it meant. See `protocol/core/tickets.py`.

A client is given its ticket as words: a random nonce, its page's count, the token's era, and the id of what
the call means, as that was then. The ledger knows it by a hash of the nonce, the token and the whole call.
"""

import contextlib
import copy
import hashlib
import secrets
import zlib
from collections.abc import Callable
from pathlib import Path

from elastic_cp import submissions
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.datasets import _outcome
from elastic_cp.client.options import parse_age
from elastic_cp.client.remote import wire
from elastic_cp.client.remote.wire import Call, Reply
from elastic_cp.errors import STALL_TIMEOUT_S, ElasticError, InputError
from elastic_cp.protocol.access import overview, tokens
from elastic_cp.protocol.access.control import Control, incarnations
from elastic_cp.protocol.core.datasets import PREFIX
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tickets import OUT_OF_DATE, Ticket
from elastic_cp.protocol.core.tokens import Token

Answer = tuple[Reply, list[Path]]
_NONCE_BYTES = 32


async def issue(control: Control, token: Token, name: str, call: Call, nonce: str = "") -> str:
    """The `call` need only have the arguments in `wire.NAMING`."""
    nonce, meant = nonce or secrets.token_hex(_NONCE_BYTES), ""
    with contextlib.suppress(InputError):  # The call itself is refused for that.
        meant = await _meant(control, token, wire.TICKETED[name], call, nonce)
    return f"{nonce} {await control.ledger_registry.stub_count(_page(nonce))} {token.era} {meant}"


async def _meant(control: Control, token: Token, kind: wire.Meant, call: Call, nonce: str) -> str:
    given, name = call.arguments, str(call.arguments.get("name"))
    match kind:
        case "dataset" | "dataset or none":
            name = str(given.get("dataset", call.of)).removeprefix(PREFIX)
            return await control.dataset_life(name, may_begin=kind != "dataset")
        case "run":
            return await control.restarts_of(call.of)
        case "ended jobs":
            submitter = token.name if given.get("mine") else None
            return " ".join(await overview.ended_jobs(control, parse_age(given.get("age", "")), submitter))
        case "machine":
            return incarnations(await control.registry.roster(), name)
        case "backup":
            return (await control.registry.files_kept()).token
        case "token":
            return await tokens.digest_named(control, name)
        case "new token" if len(nonce) >= 2 * _NONCE_BYTES:
            return nonce
    return ""


def with_ticket(shared: Cluster, token: Token, name: str, call: Call) -> Cluster:
    """A call that comes with no ticket, or with only a nonce, gets one now."""
    if " " not in (words := str(call.ticket or "")):
        words = shared._run(issue(shared._control, token, name, call, words))
    nonce, issued, era, meant = (*words.split(" ", 3), "", "")[:4]
    if not (issued.isdecimal() and len(issued) < 16 and era == token.era):
        raise InputError(OUT_OF_DATE)
    whole = wire.line_of([token.digest, nonce, name, call.of, call.arguments, call.files])
    cluster, control = copy.copy(shared), copy.copy(shared._control)
    vars(cluster).update(_control=control, _filter_labels=shared._filter_labels)
    control.meant = meant
    control.ticket = Ticket(
        id=hashlib.sha256(whole).hexdigest()[:20],
        page=_page(nonce),
        issued=int(issued),
        attempt=call.attempt,
        holder=token.standing,
        spends=wire.TICKETED[name] != "question",
    )
    return cluster


def answered(cluster: Cluster, name: str, call: Call, run: Callable[[str, Call], Answer]) -> Answer:
    """A refusal ends the call for good, unless another attempt has done it. Then that one's answer stands."""
    control = cluster._control
    assert control.ticket
    try:
        return run(name, call)
    except ElasticError as error:
        if isinstance(error, LedgerUnavailable) or submissions.so_far() or not control.ticket.spends:
            raise
        stub = cluster._run(control.ledger_registry.close_ticket(control.ticket))
        if not (stub.is_spent and (stub.job or isinstance(error, InputError))):
            raise
    except BaseException:
        if not control.ticket.spends:  # It was abandoned, and a question's job holds people's rows.
            with contextlib.suppress(ElasticError):
                cluster._run(control.discard(*submissions.so_far()))
        raise
    if not stub.job:
        return Reply("value"), []
    submissions.begun(stub.job)
    if name == "cluster.submit":
        return Reply("job", stub.job), []
    changed = _outcome(cluster._job(stub.job), call.arguments.get("stall_timeout", STALL_TIMEOUT_S), None)
    if name != "cluster.refresh":
        return Reply("value", changed), []
    kept = {own: call.arguments[own] for own in (wire.OUT, "omit") if own in call.arguments}
    return run("job.export", Call(stub.job, kept))


def _page(nonce: str) -> int:
    return zlib.crc32(nonce.encode(errors="replace"))
