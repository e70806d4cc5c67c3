import os

import pytest
from hypothesis import settings

# pytest-xdist already runs one process per core.
os.environ.setdefault("POLARS_MAX_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    """On a machine that has no sandbox, skip each test that fails because of that."""
    report = yield
    if report.failed and "cannot confine the advisor" in report.longreprtext:
        from gact.advisors.hosting.facilities import select_mechanisms
        from gact.advisors.status import AdvisorStartError

        try:
            select_mechanisms()
        except AdvisorStartError as error:
            report.outcome, report.longrepr = "skipped", (str(item.path), 0, str(error))
    return report
