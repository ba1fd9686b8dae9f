//! Stages that users write, in a small subset of Python. `docs/written-stages.md` defines the language.
//!
//! `check` turns a function into an `ir::Body`: scalar steps for *one lane*, which is one point on the
//! stage's independent axes. A body has no way to name another lane, so independence cannot be broken.
//! Bounds checks and the limit on loops are ordinary steps. `interpret` runs a body plainly and defines
//! the bits; `fuse` joins the bodies of a chain, and `jit` compiles the result, many lanes at a time.
//! `subgraph` makes one body of a whole graph of small stages, those of the library included.

mod addressing;
mod check;
mod compiling;
mod copy;
mod fuse;
mod interchange;
mod interpret;
mod ir;
mod jit;
mod kernel;
mod stopwatch;
mod subgraph;
mod written;

pub use check::define;
pub use compiling::compile_in_turns_beyond;
pub use jit::KERNELS_VARIABLE;
pub use stopwatch::time_written;
pub use subgraph::{Import, Interruption, Member, Product, Subgraph, subgraphs, subgraphs_without};
