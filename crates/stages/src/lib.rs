//! The stage library, and the two ways from a program to its graph: [`build`], which is pure, and [`load()`].

mod bands;
pub mod chain;
mod expected;
mod general;
mod load;
pub mod random;
mod registry;

pub use bands::check_bands;
pub use expected::expected_of;
pub use load::{Loaded, check_table, load, load_complete, load_program, read_table};
pub use registry::{build, define, kinds};
