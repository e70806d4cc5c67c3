"""A researcher's own rules, baseline, checkers and metrics. docs/extending.md describes them."""
