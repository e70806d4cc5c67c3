"""The content schemes by name."""

from collections.abc import Callable

from gact.crypto.scheme import ContentHash
from gact.state.content import ContentScheme
from gact.state.exact_content import ExactContent
from gact.state.modelled_content import ModelledContent

CONTENT_SCHEMES: dict[ContentHash, Callable[[bytes], ContentScheme]] = {
    "blake3": ExactContent,
    "modelled": ModelledContent,
}
"""Each takes the cluster's id."""
