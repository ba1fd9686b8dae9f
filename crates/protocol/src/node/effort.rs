//! How much of a node's event loop the clients with one right may use, beyond reading and answering their messages.
//!
//! A request of a few bytes can have megabytes unpacked, or be looked at again with every view. Such work is paid
//! from token buckets. Nothing is refused when one is empty: the request waits or is made again, and everybody else goes on.

use std::time::Duration;

use crate::Right;
use crate::machine::ms;
use crate::token_bucket::TokenBucket;

/// A bucket saves up for this long, which bounds the work of one turn of the event loop.
pub(super) const BURST: Duration = ms(100);

pub(super) struct Effort {
    /// Bytes that are unpacked or read from the disk.
    pub bytes: TokenBucket,
    /// Standing requests that are looked at when something has changed.
    pub looks: TokenBucket,
    /// Those that are looked at later, having been put off. A flood of changes cannot use these up.
    pub late_looks: TokenBucket,
    /// Bytes of the view and the deal log that are encoded.
    pub news: TokenBucket,
    /// Blocks that are looked up for scans.
    pub blocks: TokenBucket,
}

impl Effort {
    /// A core unpacks some gigabytes in a second, or looks at about a million requests.
    pub fn of(right: Right) -> Effort {
        let (bytes, looks) = if right == Right::Read { (1e9, 128e3) } else { (256e6, 16e3) };
        Effort {
            bytes: TokenBucket::new(bytes, BURST),
            looks: TokenBucket::new(looks, BURST),
            late_looks: TokenBucket::new(looks, BURST),
            news: TokenBucket::new(16e6, BURST),
            blocks: TokenBucket::new(1e6, BURST),
        }
    }
}
