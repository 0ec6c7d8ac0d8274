import pytest


@pytest.fixture
def plant(monkeypatch):
    """`@plant(Class, "method")` puts a function in a method's place, and gives it the original first."""

    def planter(owner, name):
        original = getattr(owner, name)
        return lambda bug: monkeypatch.setattr(owner, name, lambda *arguments: bug(original, *arguments))

    return planter
