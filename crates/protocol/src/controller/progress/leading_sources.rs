//! Finds the sources that stay ahead of `ingested`, so that the view can show how far each is acknowledged.
//!
//! Nodes free a third copy only if the view shows that, and `ingested` waits for the slowest source.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;
use crate::model::block::SourceId;

/// A source counts as leading once the view has trailed its word for this long. Sources in step cost no commit.
const INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct LeadingSources {
    next_look: Time,
    /// What each source had reported at the last look.
    reported: BTreeMap<SourceId, u64>,
}

impl LeadingSources {
    /// The sources whose acknowledged tokens are to be recorded now, given those `reported` and those `shown`.
    pub fn look(
        &mut self,
        now: Time,
        reported: &BTreeMap<SourceId, u64>,
        shown: impl Fn(SourceId) -> u64,
    ) -> Vec<(SourceId, u64)> {
        if now < self.next_look {
            return Vec::new();
        }
        self.next_look = now + INTERVAL;
        let earlier = std::mem::replace(&mut self.reported, reported.clone());
        earlier.into_iter().filter(|&(source, tokens)| tokens > shown(source)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_source_that_stays_ahead_is_recorded() {
        let (mut leading, reported) = (LeadingSources::default(), [(0, 10), (1, 50)].into());
        assert_eq!(leading.look(Time::ZERO, &reported, |_| 0), []);
        assert_eq!(leading.look(INTERVAL / 2, &reported, |_| 0), []);
        assert_eq!(leading.look(INTERVAL, &[(0, 20), (1, 50)].into(), |_| 15), [(1, 50)]);
    }
}
