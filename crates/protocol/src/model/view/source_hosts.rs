//! The host that each slice was opened on, until it is [moved](super::Turns), from which everybody works out its [home](crate::model::homes).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_SOURCE_HOSTS_BYTES;
use crate::model::block::{SourceId, checksum};
use crate::wire::bounds::encoded_bytes;

/// The checksum of a host's name. If two hosts have the same, some blocks cross the network twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostId([u8; 4]);

impl HostId {
    pub fn of(name: &str) -> HostId {
        HostId(checksum(name.as_bytes()).to_le_bytes())
    }
}

/// A source with no entry has no home, so the default also serves for a store that has no record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SourceHosts(BTreeMap<SourceId, Location>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Location {
    host: Option<HostId>,
    from_frame: u64,
    /// The host for earlier frames. Without it, repair would move the whole backlog whenever a standby takes over.
    previous: Option<HostId>,
}

impl SourceHosts {
    /// The host from which a source has sent a frame, or will.
    pub(super) fn of(&self, frame: u64, source: SourceId) -> Option<HostId> {
        self.0.get(&source).and_then(|it| if frame >= it.from_frame { it.host } else { it.previous })
    }

    /// The record once `source` sends from `host`. `None` if that changes nothing, or if there is no room for it.
    pub(crate) fn moved(
        &self,
        source: SourceId,
        host: Option<HostId>,
        from_frame: u64,
    ) -> Option<SourceHosts> {
        if self.0.get(&source).and_then(|old| old.host) == host {
            return None;
        }
        let previous = from_frame.checked_sub(1).and_then(|frame| self.of(frame, source));
        let mut hosts = self.clone();
        hosts.0.insert(source, Location { host, from_frame, previous });
        (encoded_bytes(&hosts) <= MAX_SOURCE_HOSTS_BYTES).then_some(hosts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_frames_from_before_a_move_keep_their_host() {
        let [a, b, c] = ["a", "b", "c"].map(|name| Some(HostId::of(name)));
        let hosts = SourceHosts::default().moved(3, a, 0).unwrap();
        assert!(hosts.moved(3, a, 7).is_none());
        // The source wrote nothing on the second host.
        let hosts = hosts.moved(3, b, 10).unwrap().moved(3, c, 10).unwrap();
        assert_eq!([hosts.of(9, 3), hosts.of(10, 3), hosts.of(10, 2)], [a, c, None]);
    }
}
