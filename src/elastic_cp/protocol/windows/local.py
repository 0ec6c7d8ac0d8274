"""Reading a dataset's file as batches, from a disk of this machine."""

from collections.abc import Iterator

from elastic_cp.model.block import Array
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.windows.parts import span_of_index
from elastic_cp.tensor.source import Batch
from elastic_cp.tensor.stored.batches import batches
from elastic_cp.tensor.stored.file_format import Span
from elastic_cp.tensor.stored.window import Question


def local_batches(
    path: str, tiles: TileFile, cancelled: Array, question: Question, piece: int
) -> Iterator[Batch]:
    """Blocks on the disk."""

    def read(span: Span) -> Array:
        try:
            with open(path, "rb") as file:
                file.seek(span.offset)
                data = stored_format.as_array(file.read(sum(span.sizes)))
        except OSError as error:
            raise Refused(
                "missing", f"a copy of {tiles.file.name} cannot be read: {error.strerror}"
            ) from None
        if not span.matches(data):
            raise Refused("missing", f"a copy of {tiles.file.name} is damaged")
        return data

    return batches(read, span_of_index(tiles), cancelled, question, piece)
