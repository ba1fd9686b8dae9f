# B94: A controller that was given `--dir` alone had the only copy of its run

## Who found it

A reading of the manual at c374c22e. It is what [B48](B48-the-loss-of-the-controllers-folder.md) left: that fix added `--mirror`, but only `up` and the shipped files gave it.

## How it showed, and its cause

On c374c22e, a controller with `--dir` alone and two nodes acknowledged 8,192 tokens. The controller was killed, its folder deleted, and it was started again.
It led an empty cluster, and `read` said that no program was running. The nodes still held every block, and refused the controller as one of another cluster.

## Fix

`controller --dir` refuses to start without `--mirror`, unless it is given `--no-mirror`. It also refuses two folders of which one holds the other.
A folder that had no mirror opens as before, once its nodes have confirmed it, and the mirror is then written.

## What else was considered

- **A mirror beside `--dir` by default.** No script would break. But a folder is most often lost with its disk, and the default would be on that disk, with nothing to tell the operator.
  It would also bring an old cluster back after somebody had deleted `--dir` to start afresh. Only the operator knows where another disk is.
- **The nodes keep the records too.** That needs no flag, but it is a replicated store of our own, which is what `--etcd` gives.

Two folders on one file system are accepted, since `up` has no other, and they still outlast a deleted or damaged file.

## An independent test

A run was fed between ten kills of its controller. Either folder was in turn deleted, deleted while in use, damaged, and put back from an old copy. No acknowledged token was lost, and the output was exact.
A mirror inside `--dir` was accepted if it was named through a link or `..`. The check now follows those too.

## Tests

[test_only_copy.py](../../tests/control/test_only_copy.py)

## Cost

A script that starts a controller with `--dir` alone needs one more flag.
