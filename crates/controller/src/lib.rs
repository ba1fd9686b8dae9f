//! The controller as a process: its state machine, given a network and a durable store.

mod checked_programs;
mod handover;
mod roll_call;
mod serve;
mod standby;
pub mod store;

pub use retune_shell::identify_as_controller;
pub use serve::{Error, serve};
