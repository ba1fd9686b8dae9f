//! The `retune` command, run as users run it.

mod bench;
mod clients;
mod cluster;
mod compiled;
mod etcd;
mod local;
mod mistakes;
mod operating;
mod processes;
mod refusals;
mod security;
mod trickle;
mod truthful;
mod witness;
