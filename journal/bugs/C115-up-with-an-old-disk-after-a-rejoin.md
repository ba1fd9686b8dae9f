# C115: `retune up --etcd` does not come up with an old disk just after another member has rejoined

## Status

Open. No fix was tried.

## Who found it

An independent test of the operator's tools. d8f0b98b has it too.

## How it showed, and its cause

The stopped etcd0 was copied. etcd1 was deleted, and rejoined in an `up` that `down` followed at once. With the copy of etcd0 put back, the next `up` had not returned after 45 s.
etcd0 was waiting to rejoin, and the other two ran but committed nothing. Without the loss of etcd1, `up` succeeded.

The cause is not confirmed. Probably `down` came before the other two had stored that the promotion of etcd1 was committed, so that they still need the vote of etcd0.

## Tests

[test_operating_old_etcd.py](../../checks/finds/operating/test_operating_old_etcd.py). The marked test has also passed, so it shows the bug only in some runs.
