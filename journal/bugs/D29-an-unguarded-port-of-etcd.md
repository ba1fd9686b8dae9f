# D29: `retune etcd` let an unguarded port for HTTP through

## Who found it

An independent test of name servers, containers and Slurm at c374c22e.

## How it showed, and its cause

It passed on `--listen-client-http-urls http://0.0.0.0:2381`. In releases of etcd that have that option, the port serves the whole API as JSON. The check knew only the options for the client and peer ports.
Only a stand-in for etcd was run.

## Fix

The check covers all four options that open a port. That includes `--listen-metrics-urls`: it takes no writes, but the manual promises that no port is open beyond loopback without certificates.

## Tests

[etcd_ports.rs](../../crates/cli/src/etcd_ports.rs)

## Cost

A port for metrics beyond loopback needs HTTPS and certificates.
