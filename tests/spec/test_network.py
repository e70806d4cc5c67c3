import pytest

from gact.spec.network import NetworkSpec


def test_key_overrides_preset():
    settings = NetworkSpec(preset="wan", jitter_ms=0).resolve_settings()
    assert (len(settings.regions), settings.jitter_ms) == (5, 0)
    assert max(settings.get_delay_us(a, b) for a in range(5) for b in range(5)) == 125_000


def test_matrix_must_match_regions():
    with pytest.raises(ValueError, match="expected 2 rows of 2 values"):
        NetworkSpec(regions=("east", "west")).check_values()
