# Where the night's time goes

## The question

How long does `examples/night.toml` take at full size on 32 cores that run nothing else, and what do the cores wait for? The
development machine has 32 cores too, but shared them with other work: a night there reached 99 of 400 experiments in 18
minutes, at a load of 70, which measures the neighbors. One borrowed 32-core machine answers it.
