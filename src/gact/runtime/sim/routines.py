"""The objects by which programs refer to the calls of routines. See `kernel.frames`."""

from typing import Any

from msgspec import Struct

from gact.core.effects import Effect
from gact.core.environment import Routine, RoutineFunction


class Call(Struct, frozen=True, gc=False):
    """With the routine's state, this selects the program."""

    routine: Routine
    column: int  # it has the id of the routine's state, and names the scope of its registers
    depth: int
    function: RoutineFunction
    item: Any
    argument_count: int
    has_output: bool  # the id of the plain value follows the results, and is not in the outcome


class CallOutcome(Struct, frozen=True, gc=False):
    """All that a caller's branch depends on."""

    value: Any
    result_count: int
    has_effects: bool
    decision_count: int


class CallEffects(Effect, frozen=True):
    """Stands for a routine's effects, which the kernel holds as rows of `call_effects`."""

    start: int
    stop: int
    decision_count: int
