"""Two running machines with one name, such as clones of one image.

A node whose machine's name is in use at another home is not taken in. If the first machine is given up
meanwhile, it has only moved. If it is still heard a patience later, the second is told to end. That one may
hold input, so the roster keeps a stand-in for it, until it is forgotten or joins under a name of its own.
While that stands, the second stays refused even if the first is down: they are known to be two machines.
The exception is a first machine that the operator has drained and stopped, which is how one is replaced.
"""

from collections.abc import Container
from dataclasses import dataclass

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Member


class NameTaken(InputError):
    """Ends a node for good."""


@dataclass
class Twin:
    since: float
    heard_at: float
    is_successor: bool = False
    """It waits for a machine of its name that is stopping."""
    is_refused: bool = False


def are_twins(one: Member, other: Member) -> bool:
    """Of two nodes with the same machine name. A roster from an earlier release has no homes."""
    return bool(one.home and other.home) and one.home != other.home


def stand_in(twin: Member, taken: Container[str]) -> Member:
    name = f"{twin.machine}@{twin.address.rpartition(':')[0]}"
    if name in taken:
        name = f"{twin.machine}@{twin.address}"
    return replace(twin, id=name, machine=name, host=name, incarnation="")


def stands_for(stand_in: Member, twin: Member) -> bool:
    return (stand_in.machine.rpartition("@")[0], stand_in.home) == (twin.machine, twin.home)


def is_stand_in(member: Member) -> bool:
    return not member.incarnation
