# B49: Under Slurm, one crash of the controller deleted all input

## Who found it

An independent test of the operator's tools at d8f0b98b.

## How it showed, and its cause

The script failed the job when the controller ended, and each task then deleted its node's folder.

## Fix

The first fix only started the controller again. An independent test at 213cd142 found four more ways out of the script: an `echo` to a full disk under `set -e`,
a failed `status` at the end of the wait for nodes, a refused `submit`, and the death of `srun`.

Now the script checks the program and the controller before it starts `srun`. After that it has one `exit`, for an `srun` that never started a task. A task asks `squeue` before it deletes its folder.
All of this was tested with mocks of `srun` and `squeue`, not with Slurm. Killing the script itself, or its host, still ends the job.

## Tests

[test_slurm_script.py](../../tests/operating/test_slurm_script.py)

## Cost

A job holds its machines even if its controller, nodes or `srun` keep failing, or its `submit` is refused. If `squeue` fails as the job ends, folders are left behind. Speed was not measured.

## Job arrays

An independent test of operations at 4987c335 suspected that `squeue` lists a job's finished siblings, since one job of an array has the array's own number.
With a stand-in for `squeue` that does so, a signal to the tasks deleted every node's folder. A task now reads only the row with its own job's number. It was not run under a real Slurm.
