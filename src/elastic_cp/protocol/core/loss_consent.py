"""The operator's consent to lost history: to go on from the ledger as it stands when the consent is given.

It takes effect when both it and the loss are known, in either order. On a whole ledger it changes nothing.
"""

import secrets

from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.rollback import Accepted, Rollback


async def give(registry: Registry, *, is_loss_known: bool) -> None:
    datasets, _ = await registry.readable_datasets()
    versions = {each.id: each.version for each in datasets.values()}
    standings = tuple(each.standing for each in await registry.tokens())
    state, token = Accepted(versions, (await registry.files_kept()).token, standings), secrets.token_hex(8)
    if is_loss_known:
        await _go_on_from(registry, state)
    ends_a_stall = False

    def accepted(found: Rollback) -> Rollback:
        nonlocal ends_a_stall
        ends_a_stall |= bool(found.lost)
        return found.accepted(token, state)

    await registry.update_rollback(accepted)
    if ends_a_stall and not is_loss_known:
        await _go_on_from(registry, state)


async def note_loss(registry: Registry, lost: str, before: Rollback) -> None:
    """Stalls the cluster, unless there has been a consent since `before`."""
    rollback = await registry.update_rollback(lambda found: found.noticed(lost, before))
    if rollback.lost:
        await registry.restore_tokens()
    elif rollback.state:
        await _go_on_from(registry, rollback.state)


async def _go_on_from(registry: Registry, state: Accepted) -> None:
    """Whatever has changed since the consent is of the new history."""
    await registry.restore_tokens(set(state.tokens))
    await registry.update_datasets(
        lambda old: old.restored() if old.version == state.versions.get(old.id) else old
    )
    if state.kept:
        await registry.update_files_kept(lambda old: old.restored() if old.token == state.kept else old)
