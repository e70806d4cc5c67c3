import os
from typing import get_args

import pytest
from hypothesis import settings

from gact.core.views import ProtocolName

# pytest-xdist already runs one process per core.
os.environ.setdefault("POLARS_MAX_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

LONG_DIRECTORIES = ("series", "verification", "tests", "verdict", "search", "explain", "explore")

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")


@pytest.fixture(params=get_args(ProtocolName))
def protocol(request):
    return request.param


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """For `--dist loadgroup`: only the tests of a file that share a fixture share a worker.

    The directories with the longest tests start first, so that the run has no serial tail.
    """
    ranks = {name: rank for rank, name in enumerate(LONG_DIRECTORIES)}
    items.sort(key=lambda item: ranks.get(item.path.parent.name, len(ranks)))
    for item in items:
        definitions = (stack[-1] for stack in item._fixtureinfo.name2fixturedefs.values())
        if any(
            definition.scope != "function" and definition.func.__module__.startswith("tests.")
            for definition in definitions
        ):
            item.add_marker(pytest.mark.xdist_group(item.nodeid.partition("::")[0]))
