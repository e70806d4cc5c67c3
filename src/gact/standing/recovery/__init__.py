"""`gact cluster recover`: starts a new epoch from the disks of a cluster, or from its backups."""
