"""An input that this machine reads by itself, with each row counted once as a load would count it."""

import copy
import itertools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from functools import partial, reduce
from operator import or_

from elastic_cp import resources
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.input import batch_reader
from elastic_cp.tensor.input.batch_reader import FirstBad, Piece
from elastic_cp.tensor.labelling.pairs import Probes, Search, of_the_key, probed, vouched_for
from elastic_cp.tensor.repeats import superseded, verdict
from elastic_cp.tensor.repeats.counts import CellSample, share_of
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.repeats.whole_rows import Order, RowSample, sample_of
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import Placed, of_piece, of_run
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputFile, InputOptions, Numerals, Schema, Seen


class LocalInput:
    """With a key, making one reads all the keys."""

    def __init__(
        self,
        files: Sequence[InputFile],
        schema: Schema,
        options: InputOptions,
        first_bad: FirstBad,
        pool: Executor,
    ) -> None:
        self.files = sorted(files, key=lambda file: file.path)
        self.pieces = batch_reader.pieces_of(self.files)
        self._schema, self._options, self._first_bad, self._pool = schema, options, first_bad, pool
        *firsts, self._piece_count = itertools.accumulate((file.pieces for file in self.files), initial=0)
        self.first_pieces = {file.path: first for file, first in zip(self.files, firsts, strict=True)}
        self._rows = sum(file.rows for file in files)
        self.samples: list[CellSample] = []
        self.superseded = self._settle_keys() if schema.key else superseded.NONE

    def branch(self) -> "LocalInput":
        """One that only reads and notes, in any process. Its `samples` are to be added to these."""
        branch = copy.copy(self)
        branch.samples = []
        vars(branch).pop("_pool", None)
        return branch

    def read(self, piece: Piece, schema: Schema) -> Iterator[Placed]:
        """The rows that count. `schema` may have other modes than the input's own."""
        return map(self.superseded.removed_from, self._all_rows(piece, schema))

    def note(self, placed: Placed, schema: Schema) -> None:
        """For `refuse_repeats`. Takes each row at most once, with all the input's modes."""
        if verdict.is_needed(schema, self._options):
            self.samples.append(CellSample.of(placed, schema, share_of(self._rows)))

    def refuse_repeats(self) -> None:
        schema, options = self._schema, self._options

        def sample(order: Order) -> tuple[Order, RowSample]:
            file = self.files[order.file]
            read = partial(batch_reader.read_piece, file, order.piece, schema, options, self._first_bad)
            return order, sample_of(read, schema, options, order)

        equals = CellSample.union(self.samples).equals()
        orders = verdict.orders(self.files, equals, schema, options)
        while orders:
            orders = verdict.refuse_repeats(self.files, list(self._pool.map(sample, orders)), schema)

    def _all_rows(self, piece: Piece, schema: Schema) -> Iterator[Placed]:
        how = schema, self._options, self._first_bad
        if piece.run and (joined := batch_reader.read_joined(piece.run, *how)):
            yield of_run(joined, [self.first_pieces[file.path] for file in piece.run])
            return
        for file in piece.run or [piece.file]:
            batches = batch_reader.read_piece(file, piece.number, *how)
            yield from of_piece(batches, self.first_pieces[file.path] + piece.number, piece.number)

    def _settle_keys(self) -> Superseded:
        form = RowFormat.for_keys(self._schema, resources.cores(), self._piece_count, self._rows)
        builders = [BlockBuilder(form, block) for block in range(form.grid.blocks)]

        signs = set[Numerals]()

        def scatter(piece: Piece) -> None:
            for placed in self._all_rows(piece, form.schema):
                signs.update(placed.batch.seen.numerals)
                for block, chunk in split([placed], form).items():
                    builders[block].add(chunk)

        list(self._pool.map(scatter, self.pieces))
        self._refuse_respelled_keys(Seen(numerals=frozenset(signs)))
        pieces = range(self._piece_count)
        return Superseded.union(self._pool.map(lambda own: own.superseded().of_pieces(pieces), builders))

    def _refuse_respelled_keys(self, seen: Seen) -> None:
        def seen_in(piece: Piece) -> Seen:
            return reduce(or_, (own.batch.seen for own in self._all_rows(piece, self._schema)), Seen())

        def run(step: Callable[..., Probes], search: Search, probes: Probes | None) -> Probes:
            def on(piece: Piece) -> Probes:
                return step(search, (own.batch.keys for own in self._all_rows(piece, self._schema)), probes)

            return reduce(or_, self._pool.map(on, self.pieces))

        if of_the_key(self._schema, seen):  # Only the modes' signs tell whether `07` and `7` are two labels.
            seen = reduce(or_, self._pool.map(seen_in, self.pieces))
        for search in of_the_key(self._schema, seen):
            probes = run(probed, search, None)
            run(probed, search, probes - run(vouched_for, search, probes) if search.tick else probes)
