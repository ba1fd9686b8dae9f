//! The controller's part in taking input: sources, their gaps and ends, and the dealing of frames.
//!
//! No sample passes through the controller. [`Ingest`] decides which nodes get each frame, which sources are absent,
//! and whether a source may resume or end where it says. For the last two it polls the nodes about what they hold.
//! `steps/ingest.rs` sends its questions and deals, and writes its decisions into the view's list of sources.

mod absence;
pub mod dealer;
mod dealing;
pub mod disks;
pub mod endings;
mod gateways;
mod inventory_poll;
pub mod sources;

use std::time::Duration;

use self::absence::Absences;
use self::dealer::Dealer;
use self::gateways::Gateways;
use self::inventory_poll::InventoryPolls;
use crate::model::block::SourceId;
use crate::model::deals::DealLog;
use crate::model::view::View;
use crate::wire::report::SourceReport;
use crate::{Link, Time};

/// What this leader knows of the input beyond what the view says.
pub struct Ingest {
    /// There is one for as long as the committed view has a run.
    dealer: Option<Dealer>,
    absences: Absences,
    inventory_polls: InventoryPolls,
    gateways: Gateways,
}

impl Ingest {
    /// For a new leader. `view` and `deals` are what the control store holds.
    pub fn new(now: Time, view: &View, deals: DealLog) -> Ingest {
        Ingest {
            dealer: view.run_id().map(|run| Dealer::resume(run, deals, view.version().next().0, now)),
            absences: Absences::of_new_leader(now),
            inventory_polls: InventoryPolls::default(),
            gateways: Gateways::default(),
        }
    }

    /// Forgets what belongs to the run that has been stopped. The dealer goes on until the stop is committed.
    pub fn end_run(&mut self) {
        (self.absences, self.inventory_polls, self.gateways) = Default::default();
    }

    /// Records a source's report. `has_advanced` says that more of its tokens are acknowledged than before.
    pub fn hear_source(&mut self, now: Time, report: &SourceReport, has_advanced: bool) {
        self.absences.hear(now, report);
        if has_advanced {
            self.absences.excuse(now, report.source);
        }
    }

    /// A source that has just been opened gets its full time before it counts as absent.
    pub fn opened(&mut self, now: Time, source: SourceId) {
        self.absences.excuse(now, source);
    }

    /// The controller itself did not run for this long, which is held against no source.
    pub fn discount(&mut self, pause: Duration) {
        self.absences.discount(pause);
    }

    pub fn lost(&mut self, link: Link) {
        self.gateways.lost(link);
    }
}
