# B418: Under Slurm, the death of the job's script deleted all unread input

## Who found it

It was left by [B49](B49-slurm-controller.md), and staged by an independent test of the operator's tools at 572a65b0.

## How it showed

The script was killed. Slurm ended the job, and every task deleted its folder, with no output read.

## The cause

A task deleted its folder whenever `squeue` said that the job had ended.

## The fix

A task deletes its folder only if the script has lived to see the job end, and has left a file to say so. A signal to the script alone no longer ends it.
To go by the job's state would not do: while its tasks still run, `squeue` shows `COMPLETING` whatever ended it.

Kept folders are of no use without a way to read them, so `RETUNE_RESUME` has a new job take over the old one's credentials, store and folders. Each host's tasks share out the folders that it has, since the tasks are numbered otherwise if a host is missing.
The first version waited for its controller before it started the nodes. A controller without its mirror waits for the nodes, so that job failed.

`scancel`, the time limit and preemption still delete the data, as the manual says. All this was tested with stand-ins for `srun` and `squeue`, and not with Slurm.

## Tests

`test_a_new_job_reads_the_input_that_a_dead_script_has_left` in [test_slurm_script.py](../../tests/operating/test_slurm_script.py)

## Cost

A job whose script dies leaves folders on its hosts, and ends 10 s later.
