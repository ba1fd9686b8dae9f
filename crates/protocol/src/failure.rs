//! Why a client cannot go on. Anything that can pass by itself is waited out instead.

use retune_graph::Fault;

use crate::ViewVersion;
use crate::agent::{Agent, ViewRefusal};
use crate::model::view::{GuestEnd, OtherVersion, RunId};
use crate::wire::request::{Reply, RequestError};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    #[error("{}", RequestError::NoRun)]
    NoRun,
    #[error("{}", RequestError::Stopped)]
    Stopped,
    #[error("the program has halted: {0}")]
    Halted(Fault),
    #[error("this output ends here, as {0}")]
    GuestEnded(GuestEnd),
    #[error("{}", RequestError::Fenced)]
    Fenced,
    #[error(
        "this source has handed its slice to another from token {at} on, and all before that is acknowledged"
    )]
    HandedOver { at: u64 },
    #[error(
        "this source was taken to be absent, so zeros are recorded for all that it had not had acknowledged; \
         open it again to rejoin at the live position"
    )]
    Absent,
    #[error(
        "tokens {first}..{end} were filled with zeros while their source was absent, and a position keeps its \
         content for ever; go on after them"
    )]
    Filled { first: u64, end: u64 },
    #[error(
        "the cluster already has other bytes for tokens {first}..{end}, and a position keeps its content for ever; \
         send the same bytes, or open the source again to go on after them"
    )]
    Different { first: u64, end: u64 },
    #[error(
        "the cluster has released the tokens before {end}, and cannot tell whether these bytes are the same; \
         go on from token {end}"
    )]
    Released { end: u64 },
    #[error("tokens {first}..{end} of this input were lost with both their copies, and have been given up")]
    Lost { first: u64, end: u64 },
    #[error("another source ended this input after {end} tokens, and no more of it is taken")]
    Ended { end: u64 },
    #[error(
        "the outcome is unknown: the request was so long on its way that the controller has no record of it"
    )]
    OutcomeUnknown,
    #[error(transparent)]
    OtherVersion(OtherVersion),
    /// The controller has refused a request, for a cause that has no variant here.
    #[error(transparent)]
    Rejected(RequestError),
    /// The client itself has found that it cannot do what it was asked to.
    #[error("{0}")]
    Refused(String),
}

impl Failure {
    /// Whether a client that is opened anew may get on. There is no default, so that each new failure has to say.
    pub fn will_pass(&self) -> bool {
        use Failure::*;
        match self {
            Fenced | HandedOver { .. } | Absent | OutcomeUnknown => true,
            Rejected(refusal) => refusal.will_pass(),
            NoRun
            | Stopped
            | Halted(_)
            | GuestEnded(_)
            | Filled { .. }
            | Different { .. }
            | Released { .. }
            | Lost { .. }
            | Ended { .. }
            | OtherVersion(_)
            | Refused(_) => false,
        }
    }
}

/// A client fails in the same way whether it learns of the cause from a reply or from its view.
impl From<RequestError> for Failure {
    fn from(error: RequestError) -> Failure {
        match error {
            RequestError::NoRun => Failure::NoRun,
            RequestError::Stopped => Failure::Stopped,
            RequestError::Fenced => Failure::Fenced,
            error => Failure::Rejected(error),
        }
    }
}

/// Fails once a client's run is no longer the one that is running. `None` until there is a view.
pub(crate) fn check_run(agent: &Agent, mine: RunId) -> Result<Option<RunId>, Failure> {
    match agent.refusal {
        Some(ViewRefusal::OtherVersion(why)) => return Err(Failure::OtherVersion(why)),
        Some(refusal) => return Err(Failure::Refused(refusal.to_string())),
        None => {}
    }
    match &agent.resolved.run {
        _ if agent.view().version() == ViewVersion(0) => Ok(None),
        Some(run) if run.id == mine => Ok(Some(mine)),
        _ => Err(Failure::Stopped),
    }
}

/// The controller's reply to a request, once it has come.
pub(crate) fn granted(agent: &mut Agent, request: u64) -> Result<Option<Reply>, Failure> {
    match agent.reply(request).transpose()? {
        Some(Reply::OutcomeUnknown) => Err(Failure::OutcomeUnknown),
        reply => Ok(reply),
    }
}

/// Finds an input or output by name.
pub(crate) fn find_endpoint<'a>(
    kind: &str,
    all: impl Iterator<Item = (usize, &'a retune_graph::Endpoint)> + Clone,
    name: &str,
) -> Result<usize, Failure> {
    all.clone().find_map(|(index, endpoint)| (endpoint.name == name).then_some(index)).ok_or_else(|| {
        let names: Vec<&str> = all.map(|(_, endpoint)| endpoint.name.as_str()).collect();
        Failure::Refused(format!("the program has no {kind} `{name}`; it has: {}", names.join(", ")))
    })
}
