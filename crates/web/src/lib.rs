//! The dashboard, the HTTP API and the metrics.
//!
//! This is a client of the cluster like any other, on threads of its own. So a controller that stands by serves
//! the same as the leader, and no flood of requests can hold up a heartbeat.

mod arguments;
mod candidates;
mod guard;
mod metrics;
mod monitor;
mod orders;
mod problem;
mod program;
mod routes;
mod server;
mod upload;
mod viewing;
mod waterfall;

pub use server::{Certificate, Error, serve, url};
