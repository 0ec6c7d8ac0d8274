"""A block's memory, as a job's record has it. `needs.py` works it out."""

import msgspec

ROWS_IN_FLIGHT = 4_000_000
LEAST_SPLIT_ROWS = 500_000
LEAST_LOADING_BYTES, LEAST_KEPT_BYTES = 200_000_000, 100_000_000
"""Of a block that spills: its lanes and tiles, and later its pages and shards, that are on their way."""


class Memory(msgspec.Struct, frozen=True, array_like=True):
    """One block's peaks in bytes."""

    reading: int
    """The batches and chunks on their way, which a node's blocks share."""
    building: int
    kept: int
    """The block itself, beside which come the next two in turn."""
    searching: int
    fitting: int
    """Training, and beside it the measuring of a version."""
    afresh: int = 0
    """Beside either of those, on one node."""
    tiles_mb: int = 0
    """The part of `building` that can be spilled."""
    rows_mb: int = 0
    """That of `fitting`."""

    def least(self) -> "Memory":
        """With all spilled that can be."""
        tiles, rows = self.tiles_mb * 10**6, self.rows_mb * 10**6
        building = max(self.building - tiles, min(self.building, LEAST_LOADING_BYTES))
        kept = min(self.kept, LEAST_KEPT_BYTES)
        fitting = self.fitting - rows + min(rows, LEAST_KEPT_BYTES - kept)
        reading = self.reading * LEAST_SPLIT_ROWS * 2 // ROWS_IN_FLIGHT
        return Memory(reading, building, kept, self.searching, fitting, self.afresh)
