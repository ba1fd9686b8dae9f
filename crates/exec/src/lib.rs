//! Runs one task of a plan, or all of them in one process. It does no I/O.

mod given;
mod inlet;
mod local;
mod piece;
mod plain;
mod schedule;
mod sharing;
mod step;
mod sweep;
mod tape;
mod timing;
mod versions;
mod workshop;

pub use local::{Local, LocalError, Stretch};
pub use retune_lang::{compile_in_turns_beyond, time_written};
pub use schedule::Scratch;
pub use sharing::width;
pub use timing::StageShare;
pub use versions::Tables;
pub use workshop::{Stopped, Workshop};
