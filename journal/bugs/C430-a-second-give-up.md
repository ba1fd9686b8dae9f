# C430: After three lost disks, a run waited for a second `give-up`

Open, and not staged.

## Who found it

The simulator, at seed 85000316 of a build between 572a65b0 and 8602a251.

## How it shows

Three disks were lost, and the input was given up. The run then waited until it was given up again.

## The cause

It was not traced. A last copy on a hung disk may have been the cause.

## What was tried

No fix was tried.

## Tests

None. That build was not kept, and a seed means another run in any other build.
