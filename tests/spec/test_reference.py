import re
from pathlib import Path

from gact.spec.reference import replace_key_list


def test_documented_keys_match_the_code():
    page = (Path(__file__).parents[2] / "docs/reference/experiment-file.md").read_text("utf-8")
    assert re.search(r"^cluster\.node_count +4 +integer 4\.\.10000$", page, re.MULTILINE)
    assert re.search(r"^faults\[\]\.loss_fraction +0\.05 +number 0\.\.<1$", page, re.MULTILINE)
    assert page == replace_key_list(page), "run `make docs`"
