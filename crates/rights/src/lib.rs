//! Who may do what, and how much. The protocol says which right a message needs,
//! and the network which one a caller has.

pub mod limits;

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Right {
    /// To see the cluster's status and its data, and to change nothing.
    Watch,
    /// To be a source.
    Feed,
    /// To be a consumer, whose subscription holds output back and lets it go.
    Read,
    /// To submit, switch, set, drain and stop.
    Control,
    /// To be a node or a controller.
    Member,
}

impl Right {
    pub const ALL: [Right; 5] = [Right::Watch, Right::Feed, Right::Read, Right::Control, Right::Member];

    /// Feeding, reading and controlling exclude each other. None of them can be done blind, so each may watch.
    pub fn allows(self, needed: Right) -> bool {
        self == needed || self == Right::Member || needed == Right::Watch
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(["watch", "feed", "read", "control", "member"][*self as usize])
    }
}
