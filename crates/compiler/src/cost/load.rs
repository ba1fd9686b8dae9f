//! Amounts of the four things that a node can run out of.

use std::ops::{Add, AddAssign, Mul};

/// Core-seconds and bytes: for one position if a cost, for one second if a capacity.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub processor: f64,
    pub received: f64,
    pub sent: f64,
    pub disk: f64,
}

impl Load {
    pub fn new(processor: f64, received: f64, sent: f64, disk: f64) -> Load {
        Load { processor, received, sent, disk }
    }

    pub fn map(self, f: impl Fn(f64) -> f64) -> Load {
        Load::new(f(self.processor), f(self.received), f(self.sent), f(self.disk))
    }

    pub fn amounts(self) -> [f64; 4] {
        [self.processor, self.received, self.sent, self.disk]
    }

    /// How many times `cost` fits into this capacity.
    pub fn affords(self, cost: Load) -> f64 {
        let times = self.amounts().into_iter().zip(cost.amounts()).filter(|&(_, cost)| cost > 0.0);
        times.map(|(capacity, cost)| capacity.max(0.0) / cost).fold(f64::INFINITY, f64::min)
    }
}

impl Add for Load {
    type Output = Load;
    fn add(self, other: Load) -> Load {
        Load::new(
            self.processor + other.processor,
            self.received + other.received,
            self.sent + other.sent,
            self.disk + other.disk,
        )
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Load) {
        *self = *self + other;
    }
}

impl Mul<f64> for Load {
    type Output = Load;
    fn mul(self, times: f64) -> Load {
        self.map(|amount| amount * times)
    }
}
