"""Stream programs that run on a cluster and lose nothing.

Build or load a `Program`. Run it on arrays with `Program.run`, or submit it to a `Cluster`. Stages of your
own are functions marked with `stage`; `retune.language` has what they may use.
"""

from retune.band import Band
from retune.calibration import Calibration, calibrate
from retune.cluster import Cluster, Guest, LocalCluster
from retune.errors import (
    Blocked,
    ClusterError,
    Error,
    Evicted,
    OutcomeUnknown,
    ProgramError,
    SliceTaken,
    StageFault,
    Unreachable,
)
from retune.gains import Solution, fit_gains, solve_gains
from retune.labels import Labels
from retune.language import stage
from retune.program import Program, Stream
from retune.sky import Burst, Sky
from retune.streams import Consumer, Source
from retune.tokens import Token
from retune.written import Stage

__all__ = [
    "Band",
    "Blocked",
    "Burst",
    "Calibration",
    "Cluster",
    "ClusterError",
    "Consumer",
    "Error",
    "Evicted",
    "Guest",
    "Labels",
    "LocalCluster",
    "OutcomeUnknown",
    "Program",
    "ProgramError",
    "Sky",
    "SliceTaken",
    "Solution",
    "Source",
    "Stage",
    "StageFault",
    "Stream",
    "Token",
    "Unreachable",
    "calibrate",
    "fit_gains",
    "solve_gains",
    "stage",
]
