"""The version of a dataset that a refresh fits before its commit. See `changes/refresh.py`."""

import asyncio
from dataclasses import dataclass, field

from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Member


@dataclass(frozen=True)
class Uncommitted:
    dataset: DatasetRecord
    unsaved: dict[str, list[Member]]
    """By file, the node that has it in memory until all are `saved`."""
    saved: asyncio.Event = field(default_factory=asyncio.Event)
    loaded: asyncio.Event = field(default_factory=asyncio.Event)
    confirmed: asyncio.Event = field(default_factory=asyncio.Event)
