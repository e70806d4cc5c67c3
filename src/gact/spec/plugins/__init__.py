"""A researcher's own rules, baseline, checkers and metrics. See docs/guide/extending.md."""
