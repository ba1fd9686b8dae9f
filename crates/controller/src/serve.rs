//! Standing by and leading, in turn. A machine lives for one term of office and starts from the store alone.

use std::convert::Infallible;
use std::panic::resume_unwind;
use std::time::Duration;

use retune_net::limits::CONTROLLER_TURN;
use retune_net::{Limits, Listener, Security};
use retune_protocol::controller::SideRecords;
use retune_protocol::controller::{CheckNotes, Controller, Effect, FindFlags};
use retune_protocol::request::Reply;
use retune_protocol::status::Status;
use retune_protocol::view::{OtherFormat, View, check_format};
use retune_protocol::{Message, Net, StateMachine, Time, ViewRefusal};
use retune_shell::{Links, identity};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::checked_programs::build;
use crate::handover::Handover;
use crate::standby::stand_by;
use crate::store::{Records, Respondents, Store, StoreError, StoreEvent};

/// In a flood, further statuses go out at once, with the members of etcd as the last survey found them.
const MAX_HELD_STATUSES: usize = 16;
/// A status that could not wait for a hung store must not wait for its frozen members either.
const UNCONFIRMED_PATIENCE: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot read the control store ({0}); was it written by another release of retune?")]
    Unreadable(String),
    #[error(transparent)]
    OtherFormat(#[from] OtherFormat),
    #[error("cannot lead: {0}")]
    OtherBuild(ViewRefusal),
    #[error(
        "an earlier release is leading this cluster, and cannot share it with this one; stop all its processes first, \
         as the changelog says"
    )]
    OlderLeader,
}

/// Runs until the store fails. `address` is how people should know this controller, which is one of `controllers`.
pub async fn serve(
    listener: Listener,
    security: Security,
    address: String,
    controllers: Vec<String>,
    mut store: Store,
    note_readers: (CheckNotes, FindFlags),
) -> Result<Infallible, Error> {
    let limits = Limits {
        // No bulk bytes pass through a controller.
        body_bytes: 0,
        intake_bytes: 64 << 20,
        outbox_bytes: 64 << 20,
        // Without credentials all callers have the same right.
        turn: security.has_credentials().then_some(CONTROLLER_TURN),
        ..Limits::default()
    };
    let mut links = Links::new(security.always_encrypted(), &controllers, limits);
    links.listen(listener);
    let mut handover = Handover::default();
    loop {
        let records = stand_by(&mut links, &mut store, controllers.len()).await?;
        let controller = match take_office(&records, address.clone(), controllers.len(), links.now()) {
            Ok(controller) => controller.with_readers_of_notes(note_readers),
            Err(error) => {
                drop(links);
                store.resign().await;
                return Err(error);
            }
        };
        lead(controller, &mut links, &mut store, &mut handover).await?;
        tracing::warn!("no longer leading");
        links.close_all();
    }
}

fn take_office(
    records: &Records,
    address: String,
    controllers: usize,
    now: Time,
) -> Result<Controller, Error> {
    check_format(records)?;
    let view = View::from_entries(records).map_err(|error| Error::Unreadable(error.to_string()))?;
    tracing::info!(version = view.version().0, "leading");
    let (pid, seed) = (std::process::id(), rand::random());
    let side_records = SideRecords::from_entries(records, &view);
    let mut controller = Controller::new(view, side_records, address, pid, build, seed, now)
        .with_identity(identity(), controllers)
        .with_stopwatch(retune_lang::time_written);
    if let Some(why) = controller.refusal() {
        return Err(Error::OtherBuild(why));
    }
    Ok(controller)
}

async fn lead(
    mut controller: Controller,
    links: &mut Links,
    store: &mut Store,
    handover: &mut Handover,
) -> Result<(), StoreError> {
    let mut members = store.members();
    let mut jobs = JoinSet::new();
    let mut statuses = JoinSet::new();
    handover.begin_term(links.now());
    loop {
        if handover.is_due(links.now(), controller.is_cut_off()) {
            tracing::warn!("too few nodes can be heard");
            store.stand_aside();
        }
        while let Some(effect) = controller.poll(links.now()) {
            match effect {
                Effect::Net(mut effect) => {
                    let may_hold = status_in(&mut effect).is_some() && statuses.len() < MAX_HELD_STATUSES;
                    match may_hold.then(|| store.respondents()).filter(|it| !it.is_empty()) {
                        Some(respondents) => _ = statuses.spawn(recheck_members(effect, respondents)),
                        None => links.perform(effect, &controller),
                    }
                }
                // The store has a version of its own, which only this term's commits can have moved.
                Effect::Commit { entries, .. } => store.commit(entries),
                Effect::BackgroundJob(job) => _ = jobs.spawn_blocking(|| job.run_contained()),
            }
        }
        tokio::select! {
            biased;
            event = store.next() => match event? {
                StoreEvent::Committed => controller.committed(links.now()),
                StoreEvent::Deposed => return Ok(()),
                StoreEvent::Elected(_) | StoreEvent::Unconfirmed(..) | StoreEvent::Preview(_) => unreachable!("elected while leading"),
            },
            Some(outcome) = jobs.join_next() => {
                controller.finish_job(links.now(), outcome.unwrap_or_else(|failure| resume_unwind(failure.into_panic())));
            }
            Some(Ok(effect)) = statuses.join_next() => links.perform(effect, &controller),
            Ok(()) = members.changed() => controller.set_store_members(members.borrow_and_update().clone()),
            event = links.next(controller.next_tick()) => links.deliver(event, &mut controller),
        }
    }
}

fn status_in(effect: &mut Net) -> Option<&mut Status> {
    let Net::Send { message: Message::Reply { reply, .. }, .. } = effect else { return None };
    match &mut **reply {
        Ok(Reply::Status(status)) => Some(status),
        _ => None,
    }
}

/// A script that restarts the members of etcd in turn acts on a status, so none may be up in it that had ended.
async fn recheck_members(mut effect: Net, respondents: Respondents) -> Net {
    if let Some(status) = status_in(&mut effect) {
        let patience = if status.confirmed { Duration::MAX } else { UNCONFIRMED_PATIENCE };
        let _ = timeout(patience, respondents.recheck(&mut status.store_members)).await;
    }
    effect
}
