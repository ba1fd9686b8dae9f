# C134: A node ignored SIGTERM as process 1, and was silent if its name was taken

## Who found it

An independent test of name servers, containers and Slurm at c374c22e.

## How it showed, and its cause

The kernel gives process 1 only the signals that it handles, and a node handled none. So a container's stop waited out its whole grace period.

Two machines from one image had one host name. The second node ran, logged only its start, and was not in `status`. The controller refused it, but told only its own log.

## Fix

As process 1, a command exits on SIGTERM and SIGINT, with the status that a shell would show. A handler in every process was not chosen, since systemd takes an exit with 143 for a failure, and a death by SIGTERM for a clean stop.

The controller answers a refused `Join` with `NotAdmitted`, for a taken name or a full roster. The node logs that once, and joins when the name is free.
It could have looked for another process under its name in the view. But it finds one there after every restart too, until the join is committed.

## Tests

[test_containers.py](../../tests/operating/test_containers.py)

## Cost

One more message in the protocol.
