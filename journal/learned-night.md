# Where the learned night's time goes

## The question

Does `examples/learned-night.toml` end within an hour on 32 cores that run nothing else, in 64 GB of memory, and what do the cores
wait for? The development machine is shared, at a load of 45 to 55, so it cannot answer that. One borrowed 32-core machine does.
