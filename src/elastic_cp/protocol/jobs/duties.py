"""Keeps a fault in one of the leader's duties, such as one job's repair, from ending the leader.

The next leader would meet the same record, so the whole cluster would stand still.
"""

import logging
from collections.abc import Awaitable
from typing import TypeVar

T = TypeVar("T")

log = logging.getLogger(__name__)


class Duties:
    def __init__(self) -> None:
        self.troubles: dict[str, str] = {}
        """By duty, for those whose last turn failed."""

    async def turn(self, duty: str, work: Awaitable[T]) -> T | None:
        """None if it fails."""
        try:
            outcome = await work
        except Exception as error:
            if self.troubles.get(duty) != (text := ascii(error)):
                log.exception("%s failed", duty)
            self.troubles[duty] = text
            return None
        self.troubles.pop(duty, None)
        return outcome
