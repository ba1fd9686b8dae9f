# F508: `sbatch --mem` was refused with the shipped script

## Who found it

An independent test beside other software, at 572a65b0. It was also seen with Slurm 22.05.8.

## How it showed

Slurm said that `--mem` and `--mem-per-cpu` exclude each other.

## The cause

The script had a line `#SBATCH --mem-per-cpu`, over which another option on the command line does not win.

## The fix

The script no longer asks for memory.

## Tests

`test_the_script_leaves_it_to_sbatch_how_memory_is_asked_for` in [test_slurm_script.py](../../tests/operating/test_slurm_script.py). It only reads the script.

## Cost

A job that names no memory gets the site's default, and not 2 GB for each core.
