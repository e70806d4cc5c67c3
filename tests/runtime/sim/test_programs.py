"""A recorded program computes, for other nodes, what the step function does on plain integers."""

import math
import operator
import struct

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gact.core.environment import NEVER, Register, Routine, Table, Variable
from gact.core.local import (
    MAX_INTEGER,
    MIN_INTEGER,
    flag_different,
    flag_less,
    get_maximum,
    get_minimum,
    look_up,
    read_exact,
)
from gact.node.inputs import Start
from gact.node.node import Node
from tests.runtime.sim.stubs import NODE_COUNT, TIMER, StubLogic

REGISTERS = [Register(f"r{index}") for index in range(3)]
TABLE = Table("test", 3)
VARIABLE = Variable("test", "initial")
ROUTINES = [Routine("first", ()), Routine("second", ())]
STATELESS_ROUTINE = Routine("stateless")
COMPARISONS = [operator.lt, operator.le, operator.gt, operator.ge, operator.eq, operator.ne]
KERNEL_OPERATIONS = [
    *COMPARISONS,
    *(operator.add, operator.sub, operator.mul, operator.floordiv, operator.mod),
    get_minimum,
    get_maximum,
    flag_less,
    flag_different,
    operator.and_,
    lambda left, right: left << right % 80 - 2,
    lambda left, right: 1 << left % 80,
    lambda left, right: left.bit_length(),
    lambda left, right: -left,
    lambda left, right: abs(left),
    lambda left, right: left or right,
    lambda left, right: int(left % 3),
    lambda left, right: look_up((5, -7, 11), left),
    lambda left, right: left * left * right // 10**17,
    lambda left, right: (left + right) // 2,
    lambda left, right: (left - right) // 2,
]
OTHER_OPERATIONS = [
    *(operator.or_, operator.xor, operator.rshift),
    lambda left, right: left ** (right % 4),
    lambda left, right: 3 ** (left % 50),
    lambda left, right: ~left,
    lambda left, right: +left,
    lambda left, right: sum(divmod(left, right)),
    lambda left, right: round(left / right),
    lambda left, right: round(left, -2),
    lambda left, right: math.ceil(left) - math.floor(right) + math.trunc(left),
    lambda left, right: int(float(left) * 0.5 - right),
    lambda left, right: left * 2**70 // (2**69 + 1),
    lambda left, right: left < 2**70,
    lambda left, right: bool(left < np.int64(1)),
    lambda left, right: left + True,
    lambda left, right: left.bit_length() + right.bit_count() + left.numerator,
    lambda left, right: sum(left.to_bytes(8, signed=True) + struct.pack("q", right)),
    lambda left, right: isinstance(left, int) + 2 * isinstance(left, float),
    lambda left, right: sum(f"{left} {right:+x} {left!r} {right!s}".encode()),
    lambda left, right: {0: 7, 1: 8, left: 9}[right if right in {0, 1} else left],
    lambda left, right: (5, 6, 7)[left] + len(range(right % 9)),
    lambda left, right: min(left, right) + max(left, 0),
    lambda left, right: read_exact(left) if left > right else right,
]
TABLE_OPERATIONS = ["load", "store", "clear", "exchange", "output"]
EDGES = [
    value
    for exponent in (31, 32, 62, 63)
    for magnitude in (2**exponent - 1, 2**exponent, math.isqrt(2**exponent) + 1)
    for value in (magnitude, -magnitude)
    if value <= MAX_INTEGER
]
VALUES = st.integers(-1, 3) | st.sampled_from(EDGES) | st.integers(MIN_INTEGER, MAX_INTEGER)
OPERANDS = st.sampled_from(REGISTERS) | st.sampled_from(REGISTERS[::-1]) | VALUES
OPERATIONS = st.one_of(
    map(st.sampled_from, (KERNEL_OPERATIONS, KERNEL_OPERATIONS[::-1], TABLE_OPERATIONS))
) | st.sampled_from(OTHER_OPERATIONS)
INSTRUCTIONS = st.tuples(OPERATIONS, OPERANDS, OPERANDS)
STATEMENTS = st.tuples(st.sampled_from(REGISTERS), INSTRUCTIONS)
PROGRAMS = st.lists(STATEMENTS, min_size=1, max_size=6)


def add_calls(programs):
    calls = st.tuples(st.sampled_from(ROUTINES), programs.map(tuple))
    return st.lists(calls | STATEMENTS, min_size=1, max_size=4)


INPUTS = st.lists(st.tuples(VALUES, VALUES, VALUES), min_size=NODE_COUNT, max_size=NODE_COUNT)
ERRORS = [OverflowError, ZeroDivisionError, IndexError, ValueError]


class ProgramLogic(StubLogic):
    """Loads the registers at time 0, runs `program` at 10 and 20, and reads the results at 30."""

    def __init__(self, program, inputs):
        super().__init__(node_count=len(inputs))
        self.program, self.inputs, self.results = program, inputs, {}

    def step(self, state, event, environment):
        environment[TIMER] = environment.now_us + 10
        if isinstance(event, Start):
            for register, value in zip(REGISTERS, self.inputs[environment.node_id], strict=True):
                environment[register] = value
        elif environment.now_us < 30:
            state += execute_program(environment, self.program)
        else:
            environment[TIMER] = NEVER
            values = [read_exact(environment[register]) for register in REGISTERS]
            table, value = (
                environment.read_table(TABLE).tolist(),
                environment.load_variable(VARIABLE),
            )
            self.results[read_exact(environment.node_id)] = (state, values, table, value)
        return state, []


def execute_program(environment, program):
    """Return the errors, and the values that its calls have returned."""
    outputs = ()
    for index, (target, instruction) in enumerate(program):
        if target in ROUTINES:
            arguments = [environment[register] for register in REGISTERS[:2]]
            value, results, _ = environment.call_routine(
                target, run_routine, instruction, arguments
            )
            environment[REGISTERS[1]], environment[REGISTERS[2]] = results[:2]
            outputs += (value, len(results))
            continue
        try:
            environment[target] = execute_instruction(environment, *instruction)
        except tuple(ERRORS) as error:
            outputs += (index, type(error))
    return outputs


def run_routine(state, program, arguments, environment):
    """Its last register, its table and its state accumulate, so a repeated call would show."""
    environment[REGISTERS[0]], environment[REGISTERS[1]] = arguments
    outputs = execute_program(environment, program)
    environment[REGISTERS[2]] = environment[REGISTERS[2]] // 2 + 1
    results = [environment[register] for register in REGISTERS[::2]]
    return (*state, outputs), (len(state), outputs), results * (1 + len(outputs) % 3), ()


def format_sign(state, item, arguments, environment):
    return state, "positive" if arguments[0] > 0 else "other", (), ()


def execute_instruction(environment, operation, *operands):
    left, right = (environment[item] if item in REGISTERS else item for item in operands)
    if operation == "load":
        return environment.load_value(TABLE, left % 5 - 1)
    if operation == "store":
        environment.store_value(TABLE, left % 5 - 1, right + right)
    elif operation == "exchange":
        previous = environment.load_variable(VARIABLE)
        environment.store_variable(VARIABLE, "x" * (right % 3))
        return len(previous)
    elif operation == "output":
        previous = environment.load_variable(VARIABLE)
        environment.call_routine(STATELESS_ROUTINE, format_sign, None, (left % 5 - 2,), VARIABLE)
        return len(previous)
    elif operation == "clear":
        environment.clear_table(TABLE)
    else:
        return operation(left, right)
    return left


def compare_with_plain_integers(program, inputs):
    """Return how often the simulator has executed `program` in Python."""
    simulated, plain = ProgramLogic(program, inputs), ProgramLogic(program, inputs)
    for node_id in range(len(inputs)):
        node = Node(node_id, plain, None)
        node.start(0, None, None)
        while node.deadline_us != NEVER:
            node.handle_timer(node.deadline_us)
    simulation = simulated.run_until(100)
    assert simulated.results == plain.results != {}
    return simulation.steps.executed_count - 2 * len(inputs)


@settings(max_examples=600)
@given(PROGRAMS, INPUTS)
def test_program_computes_what_plain_integers_do(program, inputs):
    compare_with_plain_integers(program, inputs)


@settings(max_examples=300)
@given(add_calls(add_calls(st.lists(STATEMENTS, max_size=2))), INPUTS)
def test_nested_routines_compute_what_plain_integers_do(program, inputs):
    compare_with_plain_integers(program, inputs)


def test_classes_of_a_routine_and_of_its_caller_add_up():
    def compute_sign(state, item, arguments, environment):
        return state, None, (1 if arguments[0] > 0 else -1,), ()

    def add_sign(environment, left, right):
        return environment.call_routine(ROUTINES[0], compute_sign, None, (left,))[1][0] + (
            right > 0
        )

    class CallingLogic(ProgramLogic):
        def step(self, state, event, environment):
            if 0 < environment.now_us < 30:
                environment[REGISTERS[2]] = add_sign(
                    environment, environment[REGISTERS[0]], environment[REGISTERS[1]]
                )
            return super().step(state, event, environment)

    logic = CallingLogic([], [(node % 2, node // 2 % 2, 0) for node in range(NODE_COUNT)])
    assert logic.run_until(100).steps.executed_count - 2 * NODE_COUNT == 2 + 2
    assert [logic.results[node][1][2] for node in range(4)] == [-1, 1, 0, 2]


def test_output_tells_no_callers_apart_and_outlives_a_collection():
    class CallingLogic(ProgramLogic):
        def step(self, state, event, environment):
            if 0 < environment.now_us < 30:
                arguments = (environment[REGISTERS[0]],)
                environment.call_routine(STATELESS_ROUTINE, format_sign, None, arguments, VARIABLE)
            return super().step(state, event, environment)

    logic = CallingLogic([], [(node % 2, 0, 0) for node in range(NODE_COUNT)])
    simulation = logic.run_until(25)
    assert simulation.steps.executed_count - NODE_COUNT == 1 + 2
    simulation._collect_garbage()
    simulation.run_until(100)
    assert [logic.results[node][3] for node in range(2)] == ["other", "positive"]


@pytest.mark.parametrize("operation", [*KERNEL_OPERATIONS, *OTHER_OPERATIONS, *TABLE_OPERATIONS])
def test_each_operation_is_exact_for_all_pairs_of_edge_values(operation):
    """The first node has small values, so the kernel gets a program for the others."""
    values = [2, 1, 0, -1, *EDGES]
    inputs = [(left, right, 0) for left in values for right in values]
    left, right, target = REGISTERS
    compare_with_plain_integers([(target, (operation, left, right))], inputs)
    for constant in (-1, 3, MIN_INTEGER):
        for operands in ((left, constant), (constant, left)):
            program = [(target, (operation, *operands))]
            compare_with_plain_integers(program, inputs[:: len(values)])


@pytest.mark.parametrize(
    ("arguments", "error"), [((2**70,), OverflowError), ((0,) * 5_000, ValueError)]
)
def test_step_can_catch_the_error_of_a_call(arguments, error):
    class CallingLogic(ProgramLogic):
        def step(self, state, event, environment):
            values = (environment[REGISTERS[0]], *arguments)
            with pytest.raises(error):
                environment.call_routine(ROUTINES[0], run_routine, (), values)
            return super().step(state, event, environment)

    program = [(REGISTERS[2], (operator.add, *REGISTERS[:2]))]
    logic = CallingLogic(program, [(node, 1, 0) for node in range(NODE_COUNT)])
    logic.run_until(100)
    assert [logic.results[node][1][2] for node in range(NODE_COUNT)] == [*range(1, NODE_COUNT + 1)]


def test_only_the_node_with_an_overflow_leaves_the_kernel():
    program = [(REGISTERS[2], (lambda left, right: left * left * left // right, *REGISTERS[:2]))]
    inputs = [(400_000 + node, 10**17, 0) for node in range(NODE_COUNT - 1)] + [(10**7, 10**17, 0)]
    assert compare_with_plain_integers(program, inputs) == 1 + 2


@pytest.mark.parametrize(
    "access",
    [
        lambda environment: environment.get(TIMER, 0),
        lambda environment: environment.items(),
        lambda environment: TIMER in environment,
        len,
    ],
)
def test_environment_has_no_methods_of_a_dictionary(access):
    class AccessingLogic(StubLogic):
        def step(self, state, event, environment):
            access(environment)
            return state, []

    with pytest.raises((AttributeError, TypeError)):
        AccessingLogic().run_until(1)
    with pytest.raises((AttributeError, TypeError)):
        Node(0, AccessingLogic(), None).start(0, None, None)


def test_local_integer_in_the_state_is_an_error():
    class LeakingLogic(StubLogic):
        def step(self, state, event, environment):
            environment[TIMER] = environment.now_us + 10
            return (environment.now_us,), []

    with pytest.raises(TypeError, match="has entered a state"):
        LeakingLogic().run_until(100)


def test_nodes_with_equal_answers_share_one_execution():
    program = [(REGISTERS[0], (operator.add, *REGISTERS[:2]))]
    assert compare_with_plain_integers(program, [(1, node, 0) for node in range(NODE_COUNT)]) == 1


def test_step_with_more_values_than_the_kernel_holds_runs_for_each_node():
    program = [(REGISTERS[0], (operator.add, *REGISTERS[:2]))] * 5_000
    inputs = [(1, node, 0) for node in range(NODE_COUNT)]
    assert compare_with_plain_integers(program, inputs) == 2 * NODE_COUNT
