"""The options for input that is otherwise read as a result's own was."""

from typing import Annotated

from elastic_cp.cli.arguments import Option

Since = Annotated[str | None, Option(metavar="YYYY-MM-DD", help="The first date to read.")]
Until = Annotated[str | None, Option(metavar="YYYY-MM-DD", help="The last date to read.")]
Closed = Annotated[str | None, Option(metavar="DATES", help="Dates or weekdays that rightly have no rows.")]
Unknown = Annotated[
    str | None, Option(metavar="FILE", help="What was not observed of INPUT, such as outages.")
]
Multiline = Annotated[bool, Option("--multiline", help="Quoted CSV cells of INPUT may hold line breaks.")]
AllowOverlap = Annotated[
    bool, Option("--allow-overlap", help="Add up the rows of INPUT even if they repeat in every column.")
]
CountRows = Annotated[
    bool, Option("--count-rows", help="Each row of INPUT counts 1, whatever its columns are named.")
]
Where = Annotated[
    list[str] | None,
    Option(metavar="COLUMN=LABELS", help="In place of the result's filters. '' applies none."),
]
Lookup = Annotated[
    list[str] | None, Option(metavar="COLUMN=FILE", help="A table whose other columns --by may then name.")
]
