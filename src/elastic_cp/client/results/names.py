"""What the name of a mode or a column suggests. A word for people counts anywhere, also within a word."""

import re

_BIRTH = "birth|born|dob"
_JOINING = "since$|sign(ed)?_?up|registration|registered|enrol|joined"
_PEOPLE = (
    "card|rider|user|custom|client|passenger|travell?er|person|member|account|holder|ticket|token|device|phone|"
    "mail|driver|staff|employee|agent|worker|subscri|student|pupil|patient|resident(?!ial)|citizen|visitor|"
    f"guest|owner|buyer|shopper|payer|cyclist|people|{_JOINING}|{_BIRTH}"
)
_EVENTS = """tap taps trip journey ride travel service operating business transaction txn event boarding
    alighting departure arrival pickup dropoff entry exit validation checkin checkout hire rental register
    order sale sales purchase invoice visit click log logged reading measured observed flight calendar"""
_PLAIN_TIMES = """time times timestamp stamp ts dt datetime date dates day week month quarter year period t
    hour hr minute when at on of local utc start started end ended begin stop in out id key
    starttime stoptime endtime"""
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])|[^\W\d_a-zA-Z]+")


def words_of(name: str) -> list[str]:
    return [word.lower() for word in _WORD.findall(name)]


def speaks_of_events(name: str) -> bool:
    """Of a column of times: it names an event, or nothing but a time."""
    words = set(words_of(name))
    return not words.isdisjoint(_EVENTS.split()) or words.issubset(_PLAIN_TIMES.split())


def speaks_of_people(name: str) -> bool:
    return re.search(_PEOPLE, name, re.IGNORECASE) is not None


def speaks_of_birth(name: str) -> bool:
    return re.search(_BIRTH, name, re.IGNORECASE) is not None
