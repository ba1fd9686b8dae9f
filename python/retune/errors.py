"""What retune raises, besides `TypeError` and `ValueError` for an argument that does not fit."""


class Error(Exception):
    """The base of retune's own exceptions."""


class ProgramError(Error):
    """A program or a written stage is not valid. The message shows the line, and how to mend it."""


class StageFault(Error):
    """A stage could not fire, and its program has halted. A cluster keeps the program's input.

    If the stage is a guest's, only the outputs that depend on it have ended.
    """

    def __init__(self, message: str, stage: str, position: int, firing: int) -> None:
        super().__init__(message, stage, position, firing)
        self.stage = stage
        """The stage's name in the program."""
        self.position = position
        """Where the firing lies, in tokens of the program's first input."""
        self.firing = firing
        """How many times the stage had fired before."""

    def __str__(self) -> str:
        return str(self.args[0])


class ClusterError(Error):
    """The cluster refused something for good. Trouble that passes is retried, and never raised."""


class Evicted(ClusterError):
    """An output has ended, because its best-effort guest has state and fell behind. The host goes on."""

    def __init__(self, message: str, position: int) -> None:
        super().__init__(message, position)
        self.position = position
        """Where it ends, in tokens of the host's first input."""

    def __str__(self) -> str:
        return str(self.args[0])


class SliceTaken(ClusterError):
    """A source has ended, because another now sends its slice."""


class Unreachable(ClusterError, ConnectionError):
    """No leading controller answers."""


class OutcomeUnknown(Unreachable):
    """A request was sent, and no answer came. It may have acted, which `status` now shows, but will not later."""


class Blocked(ClusterError, TimeoutError):
    """A source's wait timed out. The message says what the cluster is waiting for, and the source can go on."""
