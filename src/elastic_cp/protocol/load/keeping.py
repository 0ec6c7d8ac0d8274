"""A node's part in storing its blocks, and in bringing them back."""

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Block
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.epochs.session import HeldBlock, Session, Span
from elastic_cp.protocol.load import messages as m
from elastic_cp.tensor.blocks.squeezing import expand_block, squeeze_block


class StoredBlock(msgspec.Struct, frozen=True):
    block: Block
    margins: list[np.ndarray]
    spans: list[list[Span]]
    squeezed: list[np.ndarray] | None = None
    """The block's entries. In older files the block has them itself."""

    @staticmethod
    def of(held: HeldBlock) -> "StoredBlock":
        block, squeezed = squeeze_block(held.block)
        return StoredBlock(block, held.margins, held.spans, squeezed)

    def held(self) -> HeldBlock:
        if self.squeezed is None:
            return HeldBlock(self.block, self.margins, self.spans)
        # Copies, since a view would keep the whole file in memory.
        block = replace(self.block, starts=self.block.starts.copy(), values=self.block.values.copy())
        return HeldBlock(
            expand_block(block, self.squeezed), [each.copy() for each in self.margins], self.spans
        )


class Keeping:
    def __init__(self, session: Session) -> None:
        self._session = session

    async def save_block(self, request: m.SaveBlock) -> Stored:
        session, held = self._session, self._session.blocks[request.block]
        stored = await session.threads.compute(lambda: StoredBlock.of(held))
        return await session.save(f"{request.folder}/{request.block}", stored)

    async def fetch_blocks(self, request: m.FetchBlocks) -> None:
        session, blocks = self._session, self._session.blocks
        for index in blocks.keys() - request.blocks.keys():
            del blocks[index]
        for index, file in request.blocks.items():
            if file is not None:
                stored = await session.store.load(file, StoredBlock)
                blocks[index] = await session.threads.quick(stored.held)
