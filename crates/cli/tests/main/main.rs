//! The `retune` command, run as users run it.

mod clients;
mod cluster;
mod local;
mod operating;
mod security;
mod trickle;
