"""Signature shares, and the certificates that a quorum of them forms."""
