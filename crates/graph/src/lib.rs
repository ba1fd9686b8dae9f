//! Programs: what is computed, down to the bit. Nothing here knows of plans or nodes.

mod graph;
mod kernel;
mod name;
mod op;
mod part;
mod program;
mod shape;
mod timeline;

pub use graph::*;
pub use kernel::*;
pub use name::*;
pub use op::*;
pub use part::*;
pub use program::*;
pub use shape::*;
pub use timeline::*;
