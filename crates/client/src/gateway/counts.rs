//! The counts that a gateway prints, and reports to the controller.

use std::collections::BTreeMap;

use retune_formats::spead::Refusal;
use retune_protocol::gateway::UnusableSender;
use serde::Serialize;

/// What became of all that was sent.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counts {
    /// What became of the samples that had a place in the stream.
    #[serde(flatten)]
    pub stream: retune_gateway::Counts,
    /// All datagrams. The counts that follow are of those that had no place, as [`Refusal`] explains.
    pub packets: u64,
    pub malformed_packets: u64,
    /// From addresses that may not send. They are not salvaged.
    pub foreign_packets: u64,
    /// For other slices of the input, in a multicast group. They are not salvaged.
    pub other_slices: u64,
    pub unstamped: u64,
    pub unknown: u64,
    pub misdescribed: u64,
    /// Frames of VDIF that their sender has marked so.
    pub invalid: u64,
    pub misfit: u64,
    /// What was wrong with the last misfit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_misfit: Option<String>,
    #[serde(flatten)]
    pub salvage: SalvageCounts,
    pub unusable_senders: Vec<UnusableSender>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SalvageCounts {
    /// The packets in the salvage file.
    pub salvaged: u64,
    /// The packets that it could not take. They are lost.
    pub unsaved: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub salvage_file: Option<String>,
}

impl Counts {
    pub(super) fn count_refusal(&mut self, refusal: &Refusal) {
        *match refusal {
            Refusal::Invalid => &mut self.invalid,
            Refusal::Malformed | Refusal::NotVdif => &mut self.malformed_packets,
            Refusal::Unstamped | Refusal::Unnamed | Refusal::Unplaced(_) => &mut self.unstamped,
            Refusal::UnknownItems(_) | Refusal::OtherLayout(..) | Refusal::TooManySenders => {
                &mut self.unknown
            }
            Refusal::Misdescribed(_)
            | Refusal::KnownMisdescribed(_)
            | Refusal::TooManyRefusals
            | Refusal::OtherRate(_)
            | Refusal::Undescribed => &mut self.misdescribed,
            Refusal::Misfit(why) => {
                self.last_misfit = Some(why.clone());
                &mut self.misfit
            }
        } += 1;
    }

    /// The plain numbers, by the names that they are printed with.
    pub(super) fn by_name(&self) -> BTreeMap<String, u64> {
        let fields = serde_json::to_value(self).expect("counts are plain data");
        let fields = fields.as_object().into_iter().flatten();
        fields.filter_map(|(name, value)| Some((name.clone(), value.as_u64()?))).collect()
    }
}
