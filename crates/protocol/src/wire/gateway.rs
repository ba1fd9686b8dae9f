//! What a SPEAD gateway reports to the controller every 50 ms, and what it is told in return.
//!
//! The leader keeps reports only in memory, and answers them even while its control store hangs.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_array_clock as clock;
use retune_graph::Rectangle;
use retune_rights::limits::{
    MAX_COUNT_NAME_BYTES, MAX_GATEWAY_COUNTS, MAX_GATEWAY_TEXT_BYTES, MAX_UNUSABLE_SENDERS,
};
use serde::{Deserialize, Serialize};

use crate::wire::bounds::{Checked, at_most, encoded_bytes};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayReport {
    /// The inputs that take its samples and its flags, and its part of each. They identify its *slice*.
    pub inputs: [usize; 2],
    pub parts: [Rectangle; 2],
    /// Whether it has samples that are not acknowledged. Its slice does not count as absent meanwhile.
    pub holds_samples: bool,
    /// Whether it writes the slice. Otherwise it is a standby.
    pub is_active: bool,
    pub contact: Contact,
    /// Its antennas' votes for the array's clock. It has none while it opens.
    pub clock: Option<clock::Report>,
    /// If this is left out, the controller keeps the last that it got.
    pub health: Option<Health>,
}

/// How the other gateways of a slice reach one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// It is drawn at random, and only gateways of the same run and slice get to know it.
    pub id: u64,
    pub address: String,
    /// Whether its credentials are a member's. Otherwise they are for feeding.
    pub is_member: bool,
}

/// What a gateway wants `status` and the metrics to show.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Health {
    /// The address at which it takes packets.
    pub listening: String,
    /// The counts that it also prints, by name.
    pub counts: BTreeMap<String, u64>,
    /// For each of its antennas, the fraction of the samples of the last seconds that it had. It is empty if the stream
    /// has not gone on.
    pub arrived: Vec<f32>,
    pub levels: Vec<Level>,
    pub unusable: Vec<UnusableSender>,
}

/// How strong the real samples of one feed have been in the last seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Level {
    pub antenna: u32,
    pub pol: u32,
    /// The mean square of its real numbers, where the largest that they can be is 1.
    pub power: f32,
    /// The fraction of those that are at either end of their range.
    pub clipped: f32,
    /// The controller fills this in.
    pub fault: Option<LevelFault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LevelFault {
    Clipping,
    Weak,
}

impl Health {
    pub const MAX_ANTENNAS: usize = 2048;
}

/// A sender whose recent packets could not be put in the stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnusableSender {
    /// Its address and port.
    pub sender: String,
    /// What is wrong with its packets, and what to do about that, in words for the operator.
    pub cause: String,
    pub cure: String,
    pub packets: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayReply {
    /// What the votes demand of the array's clock, if the report had votes for it.
    pub clock: Option<clock::Reply>,
    /// `None` until some gateway has opened both sources of the slice.
    pub progress: Option<Progress>,
    /// The other gateways of the slice, most recently heard first.
    pub peers: Vec<Peer>,
}

/// What a standby needs in order to tell whether the active gateway has failed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub samples: SourceProgress,
    pub flags: SourceProgress,
    /// Whether a sound source could store more now: there is room, and no node has gone quiet or is in doubt.
    pub can_store: bool,
}

/// How one source of a slice is getting on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SourceProgress {
    pub input: usize,
    pub acknowledged: u64,
    /// How long ago its present incarnation last reported. `None` if that is not connected.
    pub silence: Option<Duration>,
    pub is_absent: bool,
    pub has_ended: bool,
}

/// Another gateway of the same slice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {
    pub contact: Contact,
    pub is_active: bool,
    /// How long ago it last reported.
    pub age: Duration,
    /// Whether its connection to the controller is still open.
    pub is_connected: bool,
}

impl GatewayReport {
    pub(crate) fn check_bounds(&self) -> Checked {
        // The clock visits each antenna of each vote.
        let voters =
            self.votes().iter().map(|vote| vote.antennas.len().max(1)).fold(0, usize::saturating_add);
        at_most("the number of antennas that vote", voters, self.parts[0].first().len())?;
        check_text(&self.contact.address)?;
        let Some(Health { listening, counts, arrived, levels, unusable }) = &self.health else {
            return Ok(());
        };
        at_most("the number of a gateway's antennas", arrived.len(), Health::MAX_ANTENNAS)?;
        at_most("the number of a gateway's feeds", levels.len(), Health::MAX_ANTENNAS)?;
        at_most("the number of a gateway's counts", counts.len(), MAX_GATEWAY_COUNTS)?;
        at_most("the number of unusable senders", unusable.len(), MAX_UNUSABLE_SENDERS)?;
        for name in counts.keys() {
            at_most("the length of a count's name", name.len(), MAX_COUNT_NAME_BYTES)?;
        }
        let texts = unusable.iter().flat_map(|it| [&it.sender, &it.cause, &it.cure]);
        texts.chain([listening]).try_for_each(|text| check_text(text))
    }

    /// About how much memory it takes. A vote takes far more there than on the wire.
    pub(crate) fn memory_bytes(&self) -> usize {
        encoded_bytes(&self.health) + size_of_val(self.votes())
    }

    fn votes(&self) -> &[clock::Vote] {
        self.clock.as_ref().map_or(&[], |report| &report.votes)
    }
}

fn check_text(text: &str) -> Checked {
    at_most("the length of a text in a gateway's report", text.len(), MAX_GATEWAY_TEXT_BYTES)
}
