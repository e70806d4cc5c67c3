"""The environment of a test's own Ray cluster, which stays on loopback addresses."""

import os
import secrets

from gact.system import get_cache_directory


def build_ray_environment(home_directory):
    # Without this file in HOME, a Ray head queries the cloud providers' metadata services.
    (home_directory / "ray_bootstrap_config.yaml").write_text("{}")
    # Ray reads these once per process.
    return os.environ | {
        "HOME": str(home_directory),
        "XDG_CACHE_HOME": str(get_cache_directory().parent),  # the kernels and the port registry
        "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",  # loopback addresses only
        "RAY_AUTH_MODE": "token",
        "RAY_AUTH_TOKEN": secrets.token_hex(32),
        "RAY_USAGE_STATS_ENABLED": "0",
        "RAY_health_check_initial_delay_ms": "0",
        "RAY_health_check_period_ms": "500",
    }
