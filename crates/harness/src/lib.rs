//! Measures a real cluster and judges it against its promises, seeing only what a client sees.
//!
//! A [`scenario`] at one rate is a [`trial`]. The conductor runs it on a rig of real processes, which it
//! harms by the means in [`outside`], while sources and consumers write the [`record`]. The [`checker`]
//! computes what they should have got, and the [`judge`] compares. A [`bench`](mod@bench) is as many trials as it takes.

pub mod bench;
pub mod checker;
mod clients;
mod conductor;
pub mod demo;
mod digester;
mod disturbance;
pub mod job;
pub mod judge;
pub mod outside;
pub mod part;
pub mod progress;
pub mod record;
pub mod report;
mod rig;
pub mod scenario;
mod search;
mod signalled;
pub mod timetable;
pub mod trial;
pub mod who;

pub use rig::Machine;

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    retune_net::paced_runtime()
}
