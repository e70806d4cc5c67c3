"""The checker of each protocol's commit rule."""

from gact.checks.protocol.commit_rules import CommitRuleChecker
from gact.checks.protocol.jolteon import TwoChainChecker
from gact.checks.protocol.simplex import FinalizationChecker
from gact.core.views import ProtocolName

COMMIT_RULE_CHECKERS: dict[ProtocolName, type[CommitRuleChecker]] = {
    "jolteon": TwoChainChecker,
    "simplex": FinalizationChecker,
}
