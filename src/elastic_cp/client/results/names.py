"""Words that suggest people, anywhere in the name of a mode or a column, also within a word."""

import re

_BIRTH = "birth|born|dob"
_JOINING = "since$|sign(ed)?_?up|registration|registered|enrol|joined"
_PEOPLE = (
    "card|rider|user|custom|client|passenger|travell?er|person|member|account|holder|ticket|token|device|phone|"
    "mail|driver|staff|employee|agent|worker|subscri|student|pupil|patient|resident(?!ial)|citizen|visitor|"
    f"guest|owner|buyer|shopper|payer|cyclist|people|{_JOINING}|{_BIRTH}"
)


def speaks_of_people(name: str) -> bool:
    return re.search(_PEOPLE, name, re.IGNORECASE) is not None


def speaks_of_birth(name: str) -> bool:
    return re.search(_BIRTH, name, re.IGNORECASE) is not None
