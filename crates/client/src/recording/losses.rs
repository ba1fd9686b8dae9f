//! What a recording keeps of lost input, in its provenance.

use std::path::Path;

use retune_protocol::status::LossStatus;
use retune_protocol::{Delivery, Touch, Void};
use serde::{Deserialize, Serialize};

use super::provenance::Provenance;
use crate::Result;

/// Tokens are numbered as in the stream, wherever the file begins.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecordedLosses {
    #[serde(skip)]
    pub output: String,
    /// The stretches that have no values, and are zeros in the file: the first token of each, and the one after its last.
    pub withheld: Vec<(u64, u64)>,
    /// The first token that comes from state which has taken in zeros. All later ones do too.
    pub through_state_from: Option<u64>,
    /// The stretches that were made from samples which a new source may have replaced. Other readers may have other values.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub void: Vec<(u64, u64)>,
    /// The first token of which another reader may have such a value.
    pub may_differ_from: Option<u64>,
    /// Oldest first.
    pub losses: Vec<LossStatus>,
}

impl RecordedLosses {
    /// `None` if the file has no provenance.
    pub fn beside(recording: &Path) -> Result<Option<RecordedLosses>> {
        Ok(Provenance::read(recording)?.map(|it| RecordedLosses { output: it.output, ..it.lost }))
    }

    pub fn is_withheld(&self, token: u64) -> bool {
        self.withheld.get(self.withheld.partition_point(|it| it.1 <= token)).is_some_and(|it| it.0 <= token)
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == RecordedLosses::default()
    }

    /// Takes in tokens that are about to be written. Returns whether they are news.
    pub(super) fn note_tokens(&mut self, delivery: &Delivery) -> bool {
        let (first, end) = (delivery.first, delivery.first + delivery.count);
        match delivery.touch {
            None => false,
            Some(Touch::ThroughState) => {
                let is_news = self.through_state_from.is_none();
                self.through_state_from.get_or_insert(first);
                is_news
            }
            Some(Touch::Withheld) => {
                // A recording that goes on after a crash may get tokens again that it had listed and not yet written.
                self.withheld.retain(|it| it.0 < first);
                let start = self.withheld.pop_if(|last| last.1 >= first).map_or(first, |last| last.0);
                self.withheld.push((start, end));
                true
            }
        }
    }

    /// Void tokens that were taken and never written are listed too. They are read again only after a crash.
    pub(super) fn note_void(&mut self, Void { from, taken }: &Void) {
        self.void.extend((!taken.is_empty()).then_some((taken.start, taken.end)));
        self.may_differ_from = Some(self.may_differ_from.map_or(*from, |old| old.min(*from)));
    }

    /// Brings the list up to date with the cluster's, which in the end keeps only a summary of its oldest entries.
    pub(super) fn note_losses(&mut self, current: Vec<LossStatus>) {
        for loss in current {
            match self.losses.iter_mut().find(|old| old.number == loss.number) {
                Some(old) if loss.is_summary => old.withheld_until = loss.withheld_until,
                Some(old) => *old = loss,
                None => self.losses.push(loss),
            }
        }
    }
}
