//! Keeps a process with an old view from giving a reader tokens beyond the end of an output.
//!
//! An end is committed only once every live node knows of it, and holds no input that reaches beyond it. So any such
//! input comes by way of a node that knows. Each receipt and each answer says which view has the last end that its
//! sender has heard of, and whoever lacks that view hands no token to a reader until it has it.

use super::Agent;
use crate::{Link, ViewVersion};

impl Agent {
    /// The version of a view that has every end which we have heard of. It goes with all that we send of the input.
    pub fn last_ending(&self) -> ViewVersion {
        self.last_ending
    }

    pub fn hear_of_ending(&mut self, from: Link, version: ViewVersion) {
        if version > self.last_ending {
            self.last_ending = version;
            self.need_view(from, version);
        }
    }

    /// How many tokens of an output may be handed to a reader for now, besides where our view has it end.
    pub fn fence(&self, output: usize) -> u64 {
        let view = self.view();
        if view.version() < self.last_ending { 0 } else { view.amendments.fence.max_count(output) }
    }
}
