//! What became of recent requests, so that one which arrives twice acts once.
//!
//! A request's entry is committed together with its effect, so a new leader knows of both or of neither.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_LEDGER_BYTES;
use crate::wire::bounds::encoded_bytes;
use crate::wire::request::{Origin, Reply, RequestError};
use crate::{Epoch, ViewVersion};

/// A longer reason for a refusal is cut short.
const MAX_REASON_BYTES: usize = 512;

/// A bounded record of requests, from which the oldest are evicted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RequestLog {
    /// Oldest first.
    entries: VecDeque<Entry>,
    /// The newest version in which an evicted entry was written.
    evicted: ViewVersion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    client: u64,
    id: u64,
    /// The version in which it was last written.
    version: ViewVersion,
    progress: Progress,
}

/// How far a request has got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// It has been taken up, and is waiting. A switch has an `epoch` once its plan is proposed.
    Begun { epoch: Option<Epoch> },
    /// It was granted, or refused with the text of a [`RequestError::Other`].
    Answered(Result<Reply, String>),
    /// It was refused for any other cause.
    Refused(RequestError),
}

impl Progress {
    pub fn answered(reply: Result<Reply, RequestError>) -> Progress {
        let mut error = match reply {
            Ok(reply) => return Progress::Answered(Ok(reply)),
            Err(error) => error,
        };
        error.truncate(MAX_REASON_BYTES);
        match error {
            RequestError::Other(why) => Progress::Answered(Err(why)),
            error => Progress::Refused(error),
        }
    }
}

impl RequestLog {
    /// `None` only if the request has certainly never been taken up.
    pub(crate) fn progress(&self, origin: &Origin, id: u64) -> Option<Progress> {
        match self.entries.iter().rfind(|entry| (entry.client, entry.id) == (origin.client, id)) {
            Some(entry) => Some(entry.progress.clone()),
            // Its entry can only have been written after the view that its sender had, so it may be among the evicted.
            None if origin.version < self.evicted => Some(Progress::Answered(Ok(Reply::OutcomeUnknown))),
            None => None,
        }
    }

    /// `version` is the one that will commit the entry.
    pub(crate) fn record(&mut self, origin: &Origin, id: u64, progress: Progress, version: ViewVersion) {
        self.entries.retain(|entry| (entry.client, entry.id) != (origin.client, id));
        self.entries.push_back(Entry { client: origin.client, id, version, progress });
        // With room for `evicted` to grow.
        let mut bytes = encoded_bytes(&(&*self, u64::MAX));
        while let Some(oldest) = self.entries.pop_front_if(|_| bytes > MAX_LEDGER_BYTES) {
            bytes -= encoded_bytes(&oldest);
            self.evicted = oldest.version;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origin(client: u64, version: ViewVersion) -> Origin {
        Origin { client, version, run: None }
    }

    #[test]
    fn a_request_is_known_by_its_client_and_its_number() {
        let mut request_log = RequestLog::default();
        request_log.record(
            &origin(1, ViewVersion(5)),
            7,
            Progress::Begun { epoch: Some(Epoch(2)) },
            ViewVersion(6),
        );
        request_log.record(
            &origin(1, ViewVersion(5)),
            7,
            Progress::Answered(Ok(Reply::Done)),
            ViewVersion(7),
        );
        assert!(matches!(
            request_log.progress(&origin(1, ViewVersion(5)), 7),
            Some(Progress::Answered(Ok(Reply::Done)))
        ));
        assert!(
            request_log.progress(&origin(2, ViewVersion(5)), 7).is_none()
                && request_log.progress(&origin(1, ViewVersion(5)), 8).is_none()
        );
    }

    #[test]
    fn it_stays_small_and_never_takes_an_evicted_request_for_a_new_one() {
        let mut request_log = RequestLog::default();
        for id in 0..5000 {
            let reply = if id % 50 == 0 { Err("é".repeat(5000).into()) } else { Ok(Reply::Done) };
            request_log.record(
                &origin(u64::MAX, ViewVersion(id)),
                id,
                Progress::answered(reply),
                ViewVersion(id + 1),
            );
        }
        assert!(postcard::to_stdvec(&request_log).unwrap().len() <= MAX_LEDGER_BYTES);
        assert!((0..5000).all(|id| request_log.progress(&origin(u64::MAX, ViewVersion(id)), id).is_some()));
        let oldest = request_log.progress(&origin(u64::MAX, ViewVersion(0)), 0);
        assert!(matches!(oldest, Some(Progress::Answered(Ok(Reply::OutcomeUnknown)))));
        assert!(request_log.progress(&origin(1, ViewVersion(5000)), 0).is_none());
    }
}
