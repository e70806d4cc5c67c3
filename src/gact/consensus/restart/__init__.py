"""What a node does between a restart and its first vote, and the recovery of a halted cluster."""
