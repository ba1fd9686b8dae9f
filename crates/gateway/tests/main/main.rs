//! The real gateway and array clock in a simulated telescope, with a seeded adversary and an oracle.

mod adversary;
mod clocks;
mod descriptors;
mod digitiser;
mod evidence;
mod lagging;
mod layout;
mod loans;
mod long_heaps;
mod oracle;
mod pieces;
mod process;
mod scripted;
mod slice;
mod staged;
mod stops;
mod true_clock;
mod twins;
mod world;
mod wraps;
