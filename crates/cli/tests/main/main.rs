//! The `retune` command, run as users run it.

mod cluster;
mod local;
mod trickle;
