//! What the cluster has of one slice of the array.

use std::collections::BTreeMap;
use std::ops::Range;

use retune_formats::spead::{SocketCode, Verdict};
use retune_gateway::Progress;

use crate::digitiser::{Tick, position, time};

#[derive(Default)]
pub struct Slice {
    pub antennas: Range<usize>,
    /// The samples are stored without a gap up to here.
    pub end: Tick,
    /// The starts and ends of the blocks that are stored beyond a gap.
    pub strays: BTreeMap<Tick, Tick>,
    pub flagged: Tick,
    pub has_ended: bool,
    /// The process that opened the sources last. All others are fenced.
    pub holder: Option<usize>,
    /// The process that has taken the turn from the holder, and from where on, until the holder has drained.
    pub successor: Option<(usize, Tick)>,
    /// When the holder last reported to the controller, and the position that it gave.
    pub reported: (Tick, Tick),
    /// The link between its gateways loses everything until then.
    pub cut_until: Tick,
    /// What its record at the controller has, and its handover note on the nodes.
    pub sockets: Vec<SocketCode>,
    pub handover: Vec<Verdict>,
}

impl Slice {
    pub fn reach(&self) -> Tick {
        self.strays.values().copied().fold(self.end, Tick::max)
    }

    pub fn store(&mut self, block: Range<Tick>) {
        assert!(
            block.start >= self.end && self.strays.insert(block.start, block.end).is_none(),
            "stored twice"
        );
        while let Some(end) = self.strays.remove(&self.end) {
            self.end = end;
        }
    }

    /// The controller is not told of a gateway's death, as when its machine loses power.
    pub fn progress(&self, now: Tick, can_store: bool) -> Option<Progress> {
        self.holder.map(|_| Progress {
            acknowledged: position(self.reported.1),
            flagged: position(self.reported.1),
            silence: Some(time(now - self.reported.0)),
            is_absent: false,
            has_ended: self.has_ended,
            can_store,
        })
    }
}
