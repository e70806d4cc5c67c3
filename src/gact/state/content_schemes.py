"""The content schemes by name."""

from gact.crypto.scheme import ContentHash
from gact.state.content import ContentScheme
from gact.state.exact_content import ExactContent


def create_content_scheme(name: ContentHash, cluster_id: bytes = b"") -> ContentScheme:
    """Only signatures depend on `cluster_id`."""
    if name == "blake3":
        return ExactContent(cluster_id)
    # The import declares kernels, which a live process would compile and load for nothing.
    from gact.state.modelled_content import ModelledContent

    return ModelledContent(cluster_id)
