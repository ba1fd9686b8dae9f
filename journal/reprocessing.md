# Reprocessing in one command

To reprocess an archive, a user had to read each header, pass it on with `-D`, and then either accept `.npy` files from `run`, or script `submit`, `feed`, `read` and `stop`.
`retune reprocess` is made of the parts of those commands, so it has their checks. [The manual](../docs/reprocessing.md) has the figures.

| question | choice | why |
|---|---|---|
| Which files are one observation? | Those whose headers say so, for DADA and GUPPI | Recorders put many observations in one folder. VDIF's headers name no observation, so two scans would be joined with a flagged gap. |
| Files of one observation that begin together? | They stay apart, or are refused if others follow | The DADA reader allows overlaps, so it would have dropped all beams but one. |
| When is an observation done? | When its files have their names | They are renamed from a hidden folder. No record is needed, and a half-written filterbank cannot pass for a short one. |
| Resume by default? | No | The files may be another program's. |
| Use the cluster if one is named? | Only with `--on-cluster` | `RETUNE_CLUSTER` often names the live one. |

**The aim for a cluster was 1.5 times the time of `run`, and it takes about four times.** Nothing was done about that. The chain of the measurement costs 1.7 core-seconds a GB, and the command alone takes 2.5 to feed it, three quarters of that in the kernel.
Each observation also costs 0.2 s for its run to start and stop.

SPEAD and pipes are not offered, since several observations would run together in them.
