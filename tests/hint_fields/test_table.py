import os
import subprocess
import sys
from pathlib import Path

import pytest

from gact.core import hint_fields
from gact.core.hint import Hint
from gact.core.hint_fields import HINT_FIELD_NAMES, NodeListField, NumberField

ADDED_ROWS = """
HINT_FIELDS += (
    NumberField(
        name="delay_ms",
        rule="delay-envelope",
        envelope_key="delay_envelope_ms",
        envelope=(5, 80),
        baseline=10,
        unit="milliseconds",
        noun="delay",
    ),
    NodeListField(
        name="relays",
        rule="relays-envelope",
        envelope_key="max_relay_count",
        envelope=2,
        parameter="relays",
        noun="relay",
    ),
)
"""
# Each Python process then imports the edited table, and the rest of gact as it is installed.
SITE_MODULE = """
import sys
from importlib.util import spec_from_file_location

class TableFinder:
    def find_spec(name, path, target=None):
        if name == {name!r}:
            return spec_from_file_location(name, {path!r})

sys.meta_path.insert(0, TableFinder)
"""


def test_fields_are_added_through_the_table_alone(tmp_path):
    table, separator, rest = Path(hint_fields.__file__).read_text().partition("HINT_FIELD_NAMES =")
    path = tmp_path / "edited_table.py"
    path.write_text(table + ADDED_ROWS + separator + rest)
    site_module = SITE_MODULE.format(name=hint_fields.__name__, path=str(path))
    (tmp_path / "sitecustomize.py").write_text(site_module)
    options = ["--basetemp", tmp_path / "tests", "-p", "no:cacheprovider"]
    result = subprocess.run(
        [sys.executable, "-m", "pytest", Path(__file__).with_name("added_fields.py"), *options],
        env=os.environ | {"PYTHONPATH": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr


def test_hint_has_no_value_that_the_table_lacks():
    assert Hint.__struct_fields__ == (
        "observed_round",
        "nodes",
        *HINT_FIELD_NAMES,
        "call_delay_ms",
        "call_age_ms",
    )


def test_field_needs_an_envelope_that_contains_its_baseline():
    keys = {"name": "a", "rule": "a-envelope", "envelope_key": "a_envelope", "noun": "a"}
    with pytest.raises(TypeError, match="'envelope'"):
        NumberField(**keys, unit="bytes", baseline=1)
    with pytest.raises(TypeError, match="'envelope'"):
        NodeListField(**keys, parameter="a")
    with pytest.raises(ValueError, match="contain baseline = 1"):
        NumberField(**keys, unit="bytes", baseline=1, envelope=(2, 3))
