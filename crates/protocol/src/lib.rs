//! The cluster's protocols, as state machines without I/O: events in, effects out.
//!
//! There are five machines: [`node::Node`], [`controller::Controller`], and for clients [`Source`],
//! [`Consumer`] and [`Operator`]. The real shells and the simulator drive them through [`Machine`].

pub mod block;
mod dice;
mod machine;
mod message;
pub mod node;
pub mod report;
pub mod request;
pub mod status;
pub mod view;

pub use machine::{Link, Machine, Net, Time};
pub use message::*;
