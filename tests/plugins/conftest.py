import pytest

from gact.spec.plugins.consent import CONSENT_VARIABLE


@pytest.fixture(autouse=True)
def isolate_consent(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv(CONSENT_VARIABLE, "")
