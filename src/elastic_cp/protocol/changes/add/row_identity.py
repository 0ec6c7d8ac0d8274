"""What a dataset is told once about its rows: `--key` or `--no-key`, and `--equal-rows-are-usual`."""

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.datasets import Change, DatasetRecord
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.readers import in_turns
from elastic_cp.protocol.load import shuffle_steps
from elastic_cp.protocol.load.repeats import SampleVariety
from elastic_cp.tensor.repeats.row_ids import possible_ids
from elastic_cp.tensor.source import InputOptions

SAMPLED_PIECES = 8


def as_told(dataset: DatasetRecord, change: Change, options: InputOptions) -> DatasetRecord:
    """The record with this add's words, or the same object if they are no news."""
    said = {"--no-key": change.no_key, "--equal-rows-are-usual": change.equal_rows_are_usual}
    for flag in filter(said.get, said) if options.key else ():
        raise InputError(
            f"{flag} is for a dataset without a key, but {dataset.name} has --key "
            f"{','.join(options.key or ())}; omit {flag}, or add the files to a new dataset without --key"
        )
    is_usual = change.equal_rows_are_usual
    new = replace(
        dataset,
        no_key=dataset.no_key or change.no_key,
        equal_rows_are_usual=dataset.equal_rows_are_usual if is_usual is None else is_usual,
    )
    is_news = (new.no_key, new.equal_rows_are_usual) != (dataset.no_key, dataset.equal_rows_are_usual)
    return new if is_news else dataset


async def require_a_word(view: View, inputs: Inputs, long_mode: int) -> None:
    """Refuses a first add whose files may have an id, unless it says `--key` or `--no-key`."""
    schema, change = inputs.schema, view.spec.change
    if schema.key or not schema.others or (change and change.no_key):
        return
    pieces = shuffle_steps.pieces_of(inputs)
    pieces = pieces[:: -(-len(pieces) // SAMPLED_PIECES)]
    requests = (SampleVariety(*own, schema, view.spec.options, long_mode) for own in pieces)
    found = await view.calls(list(zip(in_turns(view, (own for own, _ in pieces)), requests, strict=True)))
    if ids := possible_ids(found):
        card = schema.modes[long_mode].source
        raise InputError(
            f"the column {ids[0]!r} is not stored, and differs among the rows of each {card}, so it may "
            "identify a row. A dataset is told that once, by its first add. If a row that is sent again or "
            f"corrected keeps its {ids[0]}, and no other row of that {card} ever has it, say --key "
            f"{card},{ids[0]}, and only the last counts. Or say --no-key, and every row counts"
        )
