"""A testbed for Byzantine-tolerant consensus under guarded, untrusted advice.

The names are imported on first use, so a node or advisor process loads only what it needs.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from gact.advisors.api import Advisor as Advisor
    from gact.advisors.api import BatchAdvisor as BatchAdvisor
    from gact.advisors.policy import PolicyAdapter as PolicyAdapter
    from gact.advisors.policy import PolicyAdvisor as PolicyAdvisor
    from gact.campaign.plan import load_campaign as load_campaign
    from gact.campaign.results import load_results as load_results
    from gact.campaign.runner import run_campaign as run_campaign
    from gact.client.asynchronous import AsyncClient as AsyncClient
    from gact.client.blocking import Client as Client
    from gact.errors import GactError as GactError
    from gact.experiment.runner import run_experiment as run_experiment
    from gact.spec.loading import load_experiment as load_experiment

_MODULES = {
    "Advisor": "gact.advisors.api",
    "AsyncClient": "gact.client.asynchronous",
    "BatchAdvisor": "gact.advisors.api",
    "Client": "gact.client.blocking",
    "GactError": "gact.errors",
    "PolicyAdapter": "gact.advisors.policy",
    "PolicyAdvisor": "gact.advisors.policy",
    "load_campaign": "gact.campaign.plan",
    "load_experiment": "gact.spec.loading",
    "load_results": "gact.campaign.results",
    "run_campaign": "gact.campaign.runner",
    "run_experiment": "gact.experiment.runner",
}
__all__ = list(_MODULES)


def __getattr__(name: str) -> object:
    if name not in _MODULES:
        raise AttributeError(f"module 'gact' has no attribute {name!r}")
    return getattr(import_module(_MODULES[name]), name)
