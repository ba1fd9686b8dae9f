//! The gateway between digitisers, which cannot be slowed, and a cluster, which loses nothing.
//!
//! [`Gateway`] decides once what each position of the stream holds: the samples that arrived, or zeros that are
//! flagged as missing. It has no I/O and reads no clock, so tests drive it from a seed. It knows no packet format.
//!
//! These invariants hold whatever clocks and networks do:
//!
//! - **Exact.** A sample that is flagged as real came in a packet that itself named that antenna and time.
//! - **Conserved.** Whatever is heard is salvaged, unless the stream has that place as real.
//! - **Bounded.** Memory stays within [`Settings::buffer_bytes`].
//!
//! These need a true sample rate, and no majority of wrong clocks:
//!
//! - **No early zeros.** Zeros are never written until [`Settings::wait`] after their samples were due.
//! - **Complete.** A rightly stamped stretch that arrives within the wait is in the stream, if the buffer has room.
//! - **Nothing from the future.** Once the array clock is set, no packet that is stamped more than the wait ahead of
//!   its arrival is flagged as real.
//! - **Nothing from the past.** Nor is one that is more than the wait behind both the clock and the other antennas,
//!   unless a delay in the network explains all that its antenna sent around it.
//! - **Live.** Output goes on while any digitiser sends.
//!
//! journal/gateway-that-does-not-guess.md and journal/one-verdict-for-each-heap.md have the reasons, and the designs that lost.

mod arrivals;
mod asked;
mod clock;
mod closed;
mod ending;
mod first_votes;
mod frames;
mod gateway;
mod intake;
mod lag;
mod ledger;
mod link;
mod loan;
mod mark;
mod origin;
mod piece;
mod ranges;
mod salvage;
mod settings;
mod stamp;
mod stops;
mod takeover;
mod tiling;
mod turn;
mod verdict;
mod votes;
mod waiting;
mod window;
mod wraps;

pub use retune_array_clock::{REPORT_INTERVAL, Reply, Report};

pub use self::arrivals::Arrivals;
pub use self::closed::Closed;
pub use self::gateway::{Gateway, Phase};
pub use self::link::{Summary, Supply};
pub use self::loan::{Copies, Loan};
pub use self::piece::{Misfit, Piece, Timestamp};
pub use self::salvage::{Cause, Counts, Salvaged};
pub use self::settings::Settings;
pub use self::takeover::{Progress, SILENCE_TIMEOUT};
pub use self::tiling::{Corner, Order, TiledAxis, Tiling};
pub use self::wraps::Anchor;
