"""A request's stamp tells when its client made it. It counts rounds, so no clocks need agree."""

STAMP_STEP_COUNT = 16
"""The steps of a stamp in one round."""

NO_STAMP = 0
MAX_STAMP = 1 << 40
