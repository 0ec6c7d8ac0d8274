"""Words that suggest people, anywhere in the name of a mode or a column, also within a word."""

import re

_BIRTH = "birth|born|dob"
_PEOPLE = (
    "card|rider|user|custom|client|passenger|travell?er|person|member|account|holder|ticket|token|device|phone|"
    f"mail|driver|staff|employee|agent|worker|{_BIRTH}"
)


def speaks_of_people(name: str) -> bool:
    return re.search(_PEOPLE, name, re.IGNORECASE) is not None


def speaks_of_birth(name: str) -> bool:
    return re.search(_BIRTH, name, re.IGNORECASE) is not None
