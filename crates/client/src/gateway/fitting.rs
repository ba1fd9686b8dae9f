//! Keeps the sockets whose descriptors fit the layout in the slice's record.
//!
//! Many senders describe their samples only once. The record lets a gateway that starts later use them all the same.

use std::convert::Infallible;
use std::time::Instant;

use retune_gateway::REPORT_INTERVAL;

use super::post::Post;
use super::shared::Shared;
use crate::record::Record;
use crate::{Result, Source};

/// Writes the record for one term of an active gateway.
pub(super) struct SocketKeeper<'a> {
    shared: &'a Shared,
    due: Instant,
}

impl SocketKeeper<'_> {
    pub fn new(shared: &Shared) -> SocketKeeper<'_> {
        SocketKeeper { shared, due: Instant::now() }
    }

    pub fn update_if_due(&mut self, samples: &mut Source) {
        if Instant::now() >= self.due {
            self.update(samples);
        }
    }

    pub fn update(&mut self, samples: &mut Source) {
        self.due = Instant::now() + REPORT_INTERVAL;
        let sockets = self.shared.decoder().spead().map_or_else(Vec::new, |decoder| {
            decoder.handle_fitting_sockets(&samples.record().sockets);
            decoder.fitting_sockets()
        });
        if sockets != samples.record().sockets {
            samples.keep_sockets(sockets);
        }
    }
}

/// Tells the decoder what the record has now, and returns the note that this was read from.
pub(super) fn tell_sockets(post: &Post, shared: &Shared) -> String {
    let [slice, _] = post.coverage.slice_ids();
    let note = post.client.operator.look(|it| slice.note(&it.resolved().view).to_owned());
    if let Some(decoder) = shared.decoder().spead() {
        decoder.handle_fitting_sockets(&Record::parse(&note).sockets);
    }
    note
}

pub(super) async fn follow_sockets(post: &Post, shared: &Shared) -> Result<Infallible> {
    let [slice, _] = post.coverage.slice_ids();
    loop {
        let told = tell_sockets(post, shared);
        post.client
            .operator
            .until_seen(|it| Ok((slice.note(&it.resolved().view) != told).then_some(())))
            .await?;
    }
}
