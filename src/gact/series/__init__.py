"""Several nights of one campaign: the trend, the gate, and retention."""
