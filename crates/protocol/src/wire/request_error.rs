//! Why the controller has refused a request.

use serde::{Deserialize, Serialize};

use super::bounds::OutOfBounds;

/// The controller's refusal of a request.
///
/// Every refusal that code tells apart has a variant of its own, so nothing depends on a message's wording. Refusals
/// are kept in the control store, so a new variant goes last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// A refusal that is only ever shown to a person.
    #[error("{0}")]
    Other(String),
    #[error("no program is running; start one with `retune submit`")]
    NoRun,
    #[error("the program was stopped")]
    Stopped,
    #[error("a later source has taken over this part of the input")]
    Fenced,
    /// A filler wanted to write zeros for a source that has come back.
    #[error("the source is not absent")]
    NotAbsent,
    #[error(
        "{acknowledged} tokens were acknowledged, but no node in service has token {extent}, and a position keeps its \
         content for ever; bring back a node that has it, or go on without it with `retune give-up`"
    )]
    InputLost { acknowledged: u64, extent: u64 },
    /// The nodes' disks are too small for a program, a guest, a source or a table. The text says what would do.
    #[error("{0}")]
    DisksTooSmall(String),
    /// A switch, or the one that a drain needs, depended on nodes that did not prepare for it in time.
    #[error("{0}")]
    Unprepared(String),
    /// A node could not build the kernels of the new plan.
    #[error("{0}")]
    Unbuildable(String),
    /// The new plan failed its probation, and was undone.
    #[error("the switch was called off, because {0}")]
    CalledOff(String),
    /// A removal would end the main program, and leaves open which of these guests follows it. Commas part their names.
    #[error(
        "this ends the main program; say which guest takes over with --next (`next` in Python and HTTP), or first add \
         one that starts there. These could: {0}"
    )]
    NoNextProgram(String),
}

impl RequestError {
    /// Whether the same request may be granted later. There is no default, so that each new refusal has to say.
    pub fn will_pass(&self) -> bool {
        use RequestError::*;
        match self {
            Fenced | NotAbsent | InputLost { .. } | Unprepared(_) | CalledOff(_) => true,
            Other(_) | NoRun | Stopped | DisksTooSmall(_) | Unbuildable(_) | NoNextProgram(_) => false,
        }
    }

    /// Cuts its text, if it has one, to at most so many bytes.
    pub(crate) fn truncate(&mut self, bytes: usize) {
        use RequestError::*;
        match self {
            Other(text) | DisksTooSmall(text) | Unprepared(text) | Unbuildable(text) | CalledOff(text)
            | NoNextProgram(text) => text.truncate(text.floor_char_boundary(bytes)),
            NoRun | Stopped | Fenced | NotAbsent | InputLost { .. } => {}
        }
    }
}

impl From<String> for RequestError {
    fn from(why: String) -> RequestError {
        RequestError::Other(why)
    }
}

impl From<&str> for RequestError {
    fn from(why: &str) -> RequestError {
        RequestError::Other(why.into())
    }
}

impl From<OutOfBounds> for RequestError {
    fn from(error: OutOfBounds) -> RequestError {
        RequestError::Other(error.to_string())
    }
}
