//! How much of a node's event loop the clients with one right may use, beyond reading and answering their messages.
//!
//! A request of a few bytes can have megabytes unpacked, or be looked at again with every view. Such work is paid
//! from token buckets. Nothing is refused when one is empty: the request waits or is made again, and everybody else goes on.

use std::time::Duration;

use crate::machine::ms;
use crate::{Right, Time};

/// A bucket saves up for this long, which bounds the work of one turn of the event loop.
const BURST: Duration = ms(100);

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
            bytes: TokenBucket::new(bytes),
            looks: TokenBucket::new(looks),
            late_looks: TokenBucket::new(looks),
            news: TokenBucket::new(16e6),
            blocks: TokenBucket::new(1e6),
        }
    }
}

/// It may go into debt, so work of any size is done in the end.
pub(super) struct TokenBucket {
    per_second: f64,
    /// The time by which all that was spent will have been earned.
    paid_at: Time,
}

impl TokenBucket {
    pub fn new(per_second: f64) -> TokenBucket {
        TokenBucket { per_second, paid_at: Time::ZERO }
    }

    pub fn has_credit(&self, now: Time) -> bool {
        self.paid_at < now + BURST
    }

    pub fn spend(&mut self, now: Time, amount: usize) {
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(amount as f64 / self.per_second);
    }

    /// Spends one token if there is credit, and returns whether there was.
    pub fn take(&mut self, now: Time) -> bool {
        let has_credit = self.has_credit(now);
        self.spend(now, has_credit.into());
        has_credit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_saves_up_one_burst_and_a_debt_is_waited_out() {
        let (mut bucket, now) = (TokenBucket::new(1000.0), ms(60_000));
        assert_eq!((0..1000).filter(|_| bucket.take(now)).count(), 100);
        bucket.spend(now, 5000);
        assert_eq!([4900, 5100].map(|later| bucket.has_credit(now + ms(later))), [false, true]);
    }
}
