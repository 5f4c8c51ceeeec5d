"""The interface behind the dashboard's fault buttons. Only the testbed implements it."""

from typing import Literal, Protocol

import msgspec

TargetKind = Literal["links", "sites"]


class ScriptStep(msgspec.Struct):
    """One action of the script that the demo plays."""

    description: str
    state: Literal["scheduled", "done", "skipped"]
    """A step is skipped where it would undo what the user did."""
    remaining_s: float | None
    """Until a scheduled step runs. None if it waits for an event."""


class FaultStates(msgspec.Struct):
    """Whether each link and site has been left up, and what the script does."""

    links: dict[str, bool]
    sites: dict[str, bool]
    script: list[ScriptStep] = []
    is_locked: bool = False
    """The buttons have no effect while the demo starts, and while it checks its results."""


class FaultController(Protocol):
    def get_states(self) -> FaultStates: ...

    async def set_state(self, kind: TargetKind, name: str, is_up: bool) -> None:
        """Raises ConflictError while the buttons are locked."""
