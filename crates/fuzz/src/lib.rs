//! What `cargo xtask fuzz` runs. Each target takes any bytes, and panics if they find a defect.
//!
//! The first inputs are recorded from a simulated cluster, so they stay valid when the messages change.

pub mod cluster;
pub mod handlers;
pub mod script;
pub mod wire;
