import base64
import gzip
import re
import sys

import polars as pl
import tomli_w

import gact
from gact.report.page import write_report
from tests.advisors.builders import COMMAND_FUNCTIONS

ADVISOR = """
import gact

class Model(gact.Advisor):
    def setup(self, context):
        self.token = context.options["token"]
        if context.options["mode"]["failure"] == "in-setup":
            raise ValueError(self.token)

    def advise(self, observation):
        raise SystemExit(self.token)
"""


def read_page_with_payloads(directory):
    page = write_report(directory).read_text()
    payloads = re.findall(r'id="payload-[^"]*">([^<]*)', page)
    assert payloads
    return page + "".join(gzip.decompress(base64.b64decode(item)).decode() for item in payloads)


def test_page_has_swept_option_values_only(tmp_path):
    (tmp_path / "model.py").write_text(ADVISOR)
    options = {"token": "private-text", "mode": {"limits": [0.918273645]}}
    advisor = {"kind": "python", "target": "model.py:Model", "options": options}
    campaign = {
        "runtime": "sim",
        "retry_count": 0,
        "set": {"duration_s": 5, "load.rate_per_s": 100, "advisor": advisor},
        "experiments": [
            {"sweep": {"advisor.options.mode.failure": ["in-advise", "in-setup"]}},
            {"set": {"advisor.kind": "good"}},
            {"set": {"advisor.options": "private-text"}},
        ],
    }
    path, output = tmp_path / "campaign.toml", tmp_path / "output"
    path.write_text(tomli_w.dumps(campaign))
    gact.run_campaign(gact.load_campaign(path), output, 2)
    results = gact.load_results(output)
    assert results["status"].to_list() == ["finished", "failed", "finished", "invalid"]
    for text in (results["warnings"][0], results["error"][1], results["error"][3]):
        assert "private-text" in text

    pages = list(map(read_page_with_payloads, (output, output / "experiments" / results["id"][0])))
    assert "options.mode.failure = in-advise" in pages[0]
    assert [re.findall("private-text|918273645", page) for page in pages] == [[], []]


def test_no_value_in_argv_reaches_the_page_or_the_tables(tmp_path):
    (tmp_path / "model.py").write_text(
        COMMAND_FUNCTIONS + "if '--fail' not in sys.argv:"
        "\n    report_ready(); read_call(); send_answer(sys.argv); input()"
        "\nsys.exit(' '.join(sys.argv))"
    )
    commands = [
        [sys.executable, "-u", "model.py", *arguments]
        for arguments in (
            ["--api-key=private-1"],
            ["--api-key=private-2"],
            ["--fail", "-k", "private-3", "-kprivate-4", "https://user:private-5@host/a.py"],
            ["--api-key=private-6", 1],
        )
    ]
    campaign = {
        "runtime": "sim",
        "retry_count": 0,
        "set": {"duration_s": 5, "load.rate_per_s": 100, "advisor.kind": "command"},
        "experiments": [
            {"sweep": {"advisor.argv": commands}},
            {
                "set": {"advisor.argv": commands[0]},
                "cases": [{"advisor.argv.3": "private-7"}, {"advisor.argv[4]": "private-8"}],
            },
        ],
    }
    path, output = tmp_path / "campaign.toml", tmp_path / "output"
    path.write_text(tomli_w.dumps(campaign))
    gact.run_campaign(gact.load_campaign(path), output, 2)
    results = gact.load_results(output)
    assert results["status"].to_list() == [
        "finished",
        "finished",
        "failed",
        "invalid",
        "finished",
        "finished",
    ]
    assert results["advisor"][1].endswith("-u model.py --api-key=<redacted> (variant 2)")
    assert "exited with status 1" in results["error"][2]

    texts = list(map(read_page_with_payloads, (output, output / "experiments" / results["id"][0])))
    texts += [path.read_text() for path in output.glob("*.csv")]
    texts += [str(pl.read_parquet(path).to_dicts()) for path in output.glob("*.parquet")]
    assert len(texts) > 3
    assert [re.findall(r".{0,60}private-\d", text) for text in texts] == [[]] * len(texts)
