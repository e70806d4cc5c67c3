from gact.search.settings import load_search

SCENARIO = """
duration_s = 12
cluster = { node_count = 4, base_timeout_ms = 1000, leader_schedule = "round-robin" }
load = { rate_per_s = 100, session_count = 1, key_count = 10, client_count = 4 }
guard = { success_streak_round_count = 3, disabled_rules = ["cost-budget", "leader-heartbeat"] }
faults = [{ kind = "crash", nodes = "1", window_s = [1, 1000] }]

[search]
generation_size = 6
finalist_count = 2
selection_seed_count = 1
confirmation_seed_count = 6
"""


def write_scenario(directory, extra_text=""):
    path = directory / "scenario.toml"
    path.write_text(SCENARIO + extra_text)
    return path


def load_scenario(directory, extra_text="", **overrides):
    return load_search(write_scenario(directory, extra_text), overrides)
