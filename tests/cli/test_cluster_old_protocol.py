"""A standing cluster whose command advisor writes no ready line."""

import pytest
import tomli_w

from tests.advisors.builders import create_command
from tests.support.standing import SHORT_ROUNDS, run_process, stop_on_exit


@pytest.mark.live
def test_cluster_commits_without_advice_and_prints_the_edit(tmp_path):
    advisor = create_command("while input(): print()", is_ready=False) | {"setup_timeout_s": 2}
    (tmp_path / "spec.toml").write_text(tomli_w.dumps({"advisor": advisor}))
    with stop_on_exit(tmp_path / "cluster") as path:
        for arguments in (["--spec", tmp_path / "spec.toml", *SHORT_ROUNDS], []):
            assert '{"ready": true}' in run_process(path, "cluster", "up", *arguments).stderr
