"""Arguments and options that several commands share."""

import functools
import re
import typing
from pathlib import Path
from typing import Annotated, Literal

from elastic_cp.cli.arguments import RUNNING, SECTIONS, Argument, Flags, Option
from elastic_cp.client.input_names import CLUSTER_VARIABLE
from elastic_cp.client.options import Options
from elastic_cp.errors import InputError
from elastic_cp.model.problem import Method

CLUSTER_HELP = "A local cluster's folder, a cluster file, or a gateway's https://HOST:PORT."
_DATED_BY_HELP = "The column that tells a row's date, where several have dates."

Inputs = Annotated[
    list[str],
    Argument(
        metavar="INPUT...", help="Files, folders or quoted globs, here or under s3://; or dataset:NAME."
    ),
]
JobId = Annotated[str, Argument(metavar="JOB", help="The id that `submit` printed.")]
ResultDir = Annotated[str, Argument(metavar="RESULT_DIR")]
ClusterPath = Annotated[str, Option("--cluster", envvar=CLUSTER_VARIABLE, help=CLUSTER_HELP)]
ClusterFile = Annotated[
    Path, Option("--cluster", envvar=CLUSTER_VARIABLE, help="A local cluster's folder, or a cluster file.")
]
DatasetCluster = Annotated[str | None, Option("--cluster", help="Where the INPUT dataset:NAME is kept.")]
Rank = Annotated[
    str | None,
    Option(metavar="R[,R...]", help="The number of components, up to 256. Of several, the best predictor."),
]
Out = Annotated[str, Option(help="The result folder, or s3:// prefix, to make.")]
Overwrite = Annotated[bool, Option("--overwrite", help="Replace an earlier result in that folder.")]
Json = Annotated[bool, Option("--json", help="Answer in JSON.")]
Labels = Annotated[list[str], Option(metavar="MODE=FILE", help="The labels to erase, one a line.")]
OtherSpellings = Annotated[
    bool, Option("--exact-labels", help="Labels that are spelled differently are other people's.")
]
WarmStart = Annotated[str | None, Option(help="Start from this result, matching rows by label.")]
Submitter = Annotated[
    str | None,
    Option(section=RUNNING, metavar="NAME", help="Whose share of the cluster it uses. Default: your login."),
]
Priority = Annotated[
    bool, Option("--priority", section=RUNNING, help="Start before other jobs, and get most of the cores.")
]
Upload = Annotated[
    bool | None,
    Option(
        section=RUNNING, help="Send the files to the cluster. Default: if its nodes cannot see some of them."
    ),
]
Names = Annotated[
    str | None, Option(metavar="FILE", help="Your own names for components, in columns component and name.")
]
DatedBy = Annotated[str | None, Option(metavar="COLUMN", help=_DATED_BY_HELP)]
StallTimeout = Annotated[
    float,
    Option(
        section=RUNNING, min=0, metavar="SECONDS", help="Give up, with exit status 4, on a stall this long."
    ),
]

_choosing, _input, _model, _running, _tuning = (
    functools.partial(Option, section=own) for own in SECTIONS[2:]
)


class ReadingFlags(Flags):
    modes: Annotated[
        str | None,
        _choosing(
            metavar="A,B,C",
            help="The columns that are modes. COLUMN:hour-of-week (or 15min, hour, weekday, date, week, "
            "month) makes one from timestamps, and DATE+TIME:hour-of-week from two columns. "
            "ORIGIN+DESTINATION makes one of a pair. "
            "Default: all but the value.",
        ),
    ] = None
    value: Annotated[
        str | None,
        _choosing(
            metavar="COLUMN", help="Default: the column `value` or `count`; with neither, each row counts 1."
        ),
    ] = None
    count_rows: Annotated[
        bool, _choosing("--count-rows", help="Each row counts 1, whatever the columns are named.")
    ] = False
    shape: Annotated[
        str | None,
        _input(metavar="AxBxC", help="Sizes that keep unused indices. 0 leaves a mode to its labels."),
    ] = None
    timezone: Annotated[
        str | None, _input(help="The local clock's zone, such as Europe/Paris, for timestamps with a zone.")
    ] = None
    date_order: Annotated[
        Literal["dmy", "mdy", "ymd"] | None,
        _input(help="How to read 01/02/2024 if the files do not show it."),
    ] = None
    time_format: Annotated[
        str | None,
        _input(
            metavar="FORMAT",
            help="How times are written: like '%d%b%Y:%H:%M', or unix, unix-ms, unix-us, unix-ns or excel.",
        ),
    ] = None
    drop_incomplete: Annotated[
        bool, _input("--drop-incomplete", help="Drop and count rows with a missing label, time or value.")
    ] = False
    missing: Annotated[
        str | None,
        _input(metavar="A,B", help="The texts that mean an empty cell. Default: NA, NaN, NULL and the like."),
    ] = None
    exact_labels: Annotated[
        bool, _input("--exact-labels", help="Keep apart labels that are spelled differently, as 7 and 7.0.")
    ] = False
    strip_zeros: Annotated[
        bool, _input("--strip-zeros", help="Join labels that differ in leading zeros, as 0451 and 451.")
    ] = False
    as_text: Annotated[
        str | None,
        _input(metavar="A,B", help="Columns of integers that may later have letters in their labels."),
    ] = None
    key: Annotated[
        str | None,
        _choosing(
            metavar="A,B", help="The columns that identify a row. Of rows with one key, the last counts."
        ),
    ] = None
    order: Annotated[
        str | None,
        _input(
            metavar="name|added|COLUMN", help="Which row of a key is the last. By default, files go by name."
        ),
    ] = None
    allow_overlap: Annotated[
        bool, _input("--allow-overlap", help="Add up rows even if they repeat in every column.")
    ] = False
    multiline: Annotated[bool, _input("--multiline", help="Quoted CSV cells may hold line breaks.")] = False
    trust_quotes: Annotated[
        bool, _input("--trust-quotes", help="As --multiline, even where a cell's lines are as wide as rows.")
    ] = False
    trust_lone_quotes: Annotated[
        bool, _input("--trust-lone-quotes", help="As --trust-quotes, even where they look like ditto marks.")
    ] = False
    value_is: Annotated[
        Literal["count", "amount"] | None, _input(help="Whether the value counts events, or measures them.")
    ] = None
    thousands: Annotated[
        str | None, _input(metavar="MARK", help="What groups the digits of values, as in 1,250.")
    ] = None
    columns: Annotated[
        str | None, _input(metavar="A,B,C", help="The names of all columns, for text without a header.")
    ] = None
    first_index: Annotated[
        int | None, _input(metavar="0|1", help="Where a coordinate file's indices start. Default: 1.")
    ] = None
    unknown: Annotated[
        str | None,
        _choosing(metavar="FILE", help="What was not observed, such as outages: station,start,end[,weight]."),
    ] = None
    closed: Annotated[
        str | None,
        _choosing(
            metavar="DATES", help="Dates that rightly have no rows, such as sun,2024-12-24..2024-12-26."
        ),
    ] = None
    leave_out: Annotated[
        list[str] | None,
        _choosing(metavar="MODE=FILE", help="Leave out the rows of the labels in this file, one a line."),
    ] = None
    where: Annotated[
        list[str] | None,
        _choosing(
            metavar="COLUMN=A,B",
            help="Keep only these rows. Also COLUMN!=A, COLUMN=@FILE and time:weekday=mon..fri. Repeatable.",
        ),
    ] = None
    lookup: Annotated[
        list[str] | None,
        _choosing(
            metavar="COLUMN=FILE",
            help="A table whose first column has this column's labels. Its others become columns too.",
        ),
    ] = None
    dated_by: Annotated[str | None, _input(metavar="COLUMN", help=_DATED_BY_HELP)] = None
    riders: Annotated[
        str | None, _input(metavar="COLUMN", help="Which column holds the riders, if a message asks.")
    ] = None
    day_starts: Annotated[
        str | None, _input(metavar="HH:MM", help="Earlier times of day count for the date before.")
    ] = None
    week_starts: Annotated[
        str | None,
        _input(
            metavar="DAY",
            help="Where numbered days or hours of the week begin, such as monday, or sunday=1.",
        ),
    ] = None

    def options(self) -> Options:
        # A switch that is not given is not turned off: a warm start may have it from the earlier result.
        values = {name: value for name, value in vars(self).items() if value is not False}
        for name in ("modes", "missing", "columns", "as_text", "key", "closed", "public", "fix"):
            if values.get(name) is not None:
                values[name] = values[name].split(",")
        if self.leave_out:
            values["leave_out"] = files_by_mode("--leave-out", [own for own in self.leave_out if own])
        if self.lookup:
            values["lookup"] = files_by_mode("--lookup", self.lookup)
        for name in ("shape", "grid"):
            if values.get(name) is not None:
                values[name] = _sizes(name, values[name])
        if values.get("loss") is None:
            values.pop("loss", None)
        return typing.cast(Options, values)


class _PeriodFlags(Flags):
    since: Annotated[str | None, _choosing(metavar="YYYY-MM-DD", help="The first date to keep.")] = None
    until: Annotated[str | None, _choosing(metavar="YYYY-MM-DD", help="The last date to keep.")] = None


class _PublicFlags(ReadingFlags):
    public: Annotated[
        str | None, Option(metavar="MODES", help="Further modes whose labels may be shown to others.")
    ] = None


class InputFlags(_PeriodFlags, _PublicFlags):
    pass


class RefreshFlags(_PublicFlags):
    """Those of a fit, but for its period."""

    loss: Annotated[
        str | None,
        _model(
            help="poisson, gaussian, bernoulli-odds, poisson-log, bernoulli-logit, gamma, rayleigh, "
            "negative-binomial, beta or huber. A parameter follows a colon, as in huber:0.5. "
            "Default: the warm start's, or else poisson."
        ),
    ] = None
    absent: Annotated[
        Literal["zero", "unknown"] | None,
        _model(help="What a cell without rows is. Default: the warm start's, or else zero."),
    ] = None
    ridge: Annotated[float, _model(help="The weight of a penalty on the factors' squares.")] = 0.0
    fix: Annotated[
        str | None, _model(metavar="MODES", help="Modes of the warm start that are held still.")
    ] = None
    read_alike: Annotated[
        bool, Option("--read-alike", help="The warm start has the same kinds of rows, whatever its filters.")
    ] = False
    names: Names = None
    seed: Annotated[int, _model(help="Of the random start.")] = 0
    time_limit: Annotated[
        float | None, _model(metavar="SECONDS", help="Stop fitting after this long, converged or not.")
    ] = None
    name: Annotated[str | None, _running(help="Shown in `status` and on the dashboard.")] = None
    submitter: Submitter = None
    priority: Priority = False
    method: Annotated[Method, _tuning(help="How workers exchange rows.")] = "elastic"
    grid: Annotated[str | None, _tuning(metavar="64x8x1x1", help="Parts in each mode.")] = None
    partition: Annotated[Literal["hash", "ranges"], _tuning(help="How labels are put in parts.")] = "hash"
    period: Annotated[int | None, _tuning(help="Mini-batches between exchanges.")] = None
    batch: Annotated[int | None, _tuning(help="Nonzeros a mini-batch.")] = None
    pull: Annotated[float | None, _tuning(help="The strength of the pull toward the center.")] = None
    owners: Annotated[int | None, _tuning(help="Nodes that share the rows that all workers use.")] = None


class FitFlags(_PeriodFlags, RefreshFlags):
    pass


def files_by_mode(option: str, given: list[str]) -> dict[str, str]:
    lists = {mode: path for mode, _, path in (each.partition("=") for each in given) if path}
    if len(lists) < len(given):
        example = "station=districts.csv" if option == "--lookup" else "card=cards.txt"
        raise InputError(f"{option} takes one file for a mode, as in {example}")
    return lists


def ranks(text: str | None) -> list[int] | None:
    try:
        return None if text is None else [int(number) for number in text.split(",")]
    except ValueError:
        raise InputError(f"--rank takes a number, or several as in 8,16,32, not {text!r}") from None


def _sizes(name: str, text: str) -> list[int]:
    if not re.fullmatch(r"\d{1,19}([x×,]\d{1,19})*", text):
        raise InputError(f"--{name} takes one number for each mode, as in 64x8x1x1, not {text!r}")
    return [int(number) for number in re.split("[x×,]", text)]
