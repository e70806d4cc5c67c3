"""The pass over a run's trace, and the columns that several checkers share."""
