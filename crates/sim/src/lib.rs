//! The seeded simulator: the production state machines and real bytes, on a made-up clock, network and disks.
//!
//! A seed gives a [`Scenario`]: a cluster, programs, clients and faults. Running it checks the promises
//! throughout, then heals everything and demands the end of the stream. The same seed replays exactly.
//!
//! ```
//! let tally = retune_sim::Scenario::draw(7, None).run(false).expect("the promises hold");
//! assert!(tally.outputs > 0);
//! ```

mod chance;
mod faults;
mod noise;
mod observer;
mod open_bug;
mod process;
pub mod scale;
pub mod scenario;
mod sweep;
mod world;

pub use faults::{Absence, Defect, Fault, Outage, Release, Return, Successor, Target};
pub use observer::{Promise, Smoothness, Violation};
pub use open_bug::open_bug;
pub use process::{Abuse, build, make_body};
pub use scenario::Scenario;
pub use sweep::{Sweep, Tally, sweep};
