"""The protocols, and what they share: rounds with one leader, view changes and restarts."""
