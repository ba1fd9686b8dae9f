# B49: Under Slurm, one crash of the controller deleted all input

## Who found it

An independent test of the operator's tools at d8f0b98b.

## How it showed, and its cause

The script failed the job when the controller ended, and each task then deleted its node's folder.

## Fix

Once any node has been up, the script starts the controller again.

## Tests

[test_slurm_script.py](../../tests/operating/test_slurm_script.py)

## Cost

A job whose controller keeps failing holds its machines. Speed was not measured.
