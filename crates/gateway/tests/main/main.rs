//! The real gateway and array clock in a simulated telescope, with a seeded adversary and an oracle.

mod adversary;
mod digitiser;
mod evidence;
mod layout;
#[path = "../../../sim/src/open_bug.rs"]
mod open_bug;
mod oracle;
mod pieces;
mod process;
mod scripted;
mod slice;
mod staged;
mod stops;
mod world;
mod wraps;
