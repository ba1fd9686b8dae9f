//! Making plans: fuse, choose how to split, place on nodes, and compare by the cost model.

mod choices;
mod fuse;
mod place;
mod random;
mod search;
mod slices;
mod style;

pub use choices::*;
pub use random::random_plan;
pub use search::*;
pub use style::*;
