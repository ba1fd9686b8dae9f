//! The controller as a process: its state machine, given a network and a durable store.

pub mod store;
