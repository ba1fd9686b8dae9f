//! Where outputs are proposed to end. No reader is served beyond that, until the ends are committed or given up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How many tokens of each output may be served.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fence(BTreeMap<usize, u64>);

impl Fence {
    pub fn max_count(&self, output: usize) -> u64 {
        self.0.get(&output).copied().unwrap_or(u64::MAX)
    }

    pub fn counts(&self) -> impl Iterator<Item = (usize, u64)> {
        self.0.iter().map(|(&output, &count)| (output, count))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Of several counts for one output, the least holds.
impl FromIterator<(usize, u64)> for Fence {
    fn from_iter<T: IntoIterator<Item = (usize, u64)>>(counts: T) -> Fence {
        let mut fence = Fence::default();
        for (output, count) in counts {
            fence.0.insert(output, count.min(fence.max_count(output)));
        }
        fence
    }
}
