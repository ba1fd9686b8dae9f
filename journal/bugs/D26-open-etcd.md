# D26: The shipped etcd let any stranger in

## Who found it

An independent test of the guards at d8f0b98b.

## How it showed, and its cause

The shipped flags listened everywhere in plain HTTP. With client certificates demanded, `etcdctl` could still delete all records through the peer port, on which etcd 3.4 also serves its client API.

## Fix

The shipped flags demand certificates on both ports, and `retune etcd` refuses to listen beyond loopback without that.

An independent test at 213cd142 got past that check with `--config-file` and `--auto-tls`. Both are now refused, and an authority is demanded.
It also found that the changelog's steps left a member out, and that `--etcd-tls` was ignored for `http://` addresses.
The steps now list each member under both schemes, and only such a pair may have an `http://` address.

## Tests

[etcd_ports.rs](../../crates/cli/src/etcd_ports.rs)

## Cost

Sites must make certificates for etcd. Speed was not measured.
