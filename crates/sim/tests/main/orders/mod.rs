//! Orders that change the running program, staged step by step.

mod answers;
mod commands;
mod drawn;
mod ends;
mod floor;
mod manual;
mod node;
mod recipe;
mod rig;
mod site;
mod tables;

use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
