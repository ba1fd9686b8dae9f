//! A token bucket, which limits the rate of some work and allows short bursts.

use std::time::Duration;

use crate::Time;

/// It starts full. It may go into debt, so work of any size is done in the end.
pub(crate) struct TokenBucket {
    per_second: f64,
    burst: Duration,
    /// The time by which all that was spent will have been earned, and the bucket is full again.
    paid_at: Time,
}

impl TokenBucket {
    /// A bucket that earns `per_second` tokens, and saves them up for no longer than `burst`.
    pub fn new(per_second: f64, burst: Duration) -> TokenBucket {
        TokenBucket { per_second, burst, paid_at: Time::ZERO }
    }

    pub fn has_credit(&self, now: Time) -> bool {
        self.paid_at < now + self.burst
    }

    pub fn spend(&mut self, now: Time, amount: usize) {
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(amount as f64 / self.per_second);
    }

    /// Cancels any debt, so that the bucket is empty at worst.
    pub fn forgive_debt(&mut self, now: Time) {
        self.paid_at = self.paid_at.min(now + self.burst);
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
    use crate::machine::ms;

    #[test]
    fn a_bucket_saves_up_one_burst_and_a_debt_is_waited_out() {
        let (mut bucket, now) = (TokenBucket::new(1000.0, ms(100)), ms(60_000));
        assert_eq!((0..1000).filter(|_| bucket.take(now)).count(), 100);
        bucket.spend(now, 5000);
        assert_eq!([4900, 5100].map(|later| bucket.has_credit(now + ms(later))), [false, true]);
    }

    #[test]
    fn forgiving_a_debt_gives_no_tokens() {
        let (mut bucket, now) = (TokenBucket::new(1000.0, ms(100)), ms(60_000));
        bucket.spend(now, 5000);
        bucket.forgive_debt(now);
        assert_eq!([0, 1].map(|later| bucket.has_credit(now + ms(later))), [false, true]);
    }
}
