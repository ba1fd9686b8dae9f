//! Programs: what is computed, down to the bit. Nothing here knows of plans or nodes.

mod ancestry;
mod builder;
mod definition;
mod describe;
mod diagnostic;
mod file;
mod fold;
mod graph;
mod interval;
mod kernel;
mod name;
mod op;
mod part;
mod program;
mod shape;
mod site;
mod timeline;
mod worker;

pub use ancestry::components;
pub use builder::*;
pub use definition::*;
pub use diagnostic::*;
pub use file::*;
pub use fold::*;
pub use graph::*;
pub use interval::*;
pub use kernel::*;
pub use name::*;
pub use op::*;
pub use part::*;
pub use program::*;
pub use shape::*;
pub use site::*;
pub use timeline::*;
pub use worker::*;
