# C507: A Slurm job with `--export` never came up

## Who found it

An independent test beside other software, at 572a65b0. It was also seen with Slurm 22.05.8.

## How it showed

After `sbatch --export=NONE`, or with a list, every task said each second that no cluster was named.

## The cause

`srun` takes the `--export` of `sbatch` for its own, so the tasks did not get the script's `RETUNE_CLUSTER`.

## The fix

The script gives `srun` the option `--export=ALL`.

## Tests

`test_a_job_that_exports_only_some_variables_comes_up` in [test_slurm_script.py](../../tests/operating/test_slurm_script.py), with a stand-in for `srun`

## Cost

None.
