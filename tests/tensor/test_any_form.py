"""A known table, in whatever forms it is written, is read as exactly its tensor or is refused."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.batch_reader import pieces_of, read_schemas, read_whole
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.input.formats import lines
from elastic_cp.tensor.input.inspection import inspect
from elastic_cp.tensor.source import InputOptions

from .forms import HAZARDS, as_text, write_table


@pytest.mark.parametrize("seed", range(8 * len(HAZARDS)))
def test_the_exact_tensor_or_a_refusal(tmp_path, monkeypatch, seed):
    if seed % 5 < 2:
        monkeypatch.setattr(lines, "SMALLEST_PIECE_BYTES", 40_000)
    written = write_table(tmp_path, seed)
    options = InputOptions.for_new_job(written.options)
    try:
        inspect([str(tmp_path)], options)
    except InputError:
        if written.hazard:
            return
        raise
    files, cells = list_files([str(tmp_path)], None), Counter()
    with ThreadPoolExecutor(1) as pool:
        schema = read_schemas(files, options, pool)
    for piece in pieces_of(files):
        for batch in read_whole(piece, schema, options, lambda values: None):
            cells.update(zip(*(map(as_text, column.to_pylist()) for column in batch.labels), strict=True))
    assert cells == written.cells
